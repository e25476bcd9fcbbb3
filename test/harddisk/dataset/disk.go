package dataset

import (
	"runtime"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"skerry/internal/base/buffer"
	"skerry/internal/cli/bench/seeded"
	"skerry/internal/storage/container"
	"skerry/internal/storage/log"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/wal"
)

const (
	// objectsPerSegment fill about 256 MiB of log, and 7 containers.
	objectsPerSegment = 40_000
	// segmentStride separates the starts of segments. Compaction leaves such gaps too.
	segmentStride      = 1 << 29
	blocksPerContainer = 1 << 30 / container.Alignment
	// concurrentRunCount runs were written at the same time.
	concurrentRunCount = 50
)

// Disk describes the segments and containers of one disk. It is safe for concurrent use.
type Disk struct {
	Set      seeded.Set
	Position int
	Salt     uint64
	// Starts has the offsets of each object in log order, and Ends those after each segment.
	Starts, Ends []Offsets
}

// Offsets are the write positions in a segment, and in the containers that belong to it.
type Offsets struct {
	Log uint32
	// ContainerBlock counts the blocks of those containers as one sequence.
	ContainerBlock uint32
}

func (next *Offsets) reserveContainerRange(segmentStart uint64, size int64) container.Range {
	blockCount := uint32((size + container.Alignment - 1) / container.Alignment)
	if freeCount := blocksPerContainer - next.ContainerBlock%blocksPerContainer; freeCount < blockCount {
		next.ContainerBlock += freeCount
	}
	reserved := container.Range{
		Container: container.ID(segmentStart + uint64(next.ContainerBlock/blocksPerContainer)),
		Offset:    int64(next.ContainerBlock%blocksPerContainer) * container.Alignment, Size: size,
	}
	next.ContainerBlock += blockCount
	return reserved
}

// findObjectIndex is a permutation that interleaves concurrent runs, and scatters the keys within each.
func findObjectIndex(set seeded.Set, logIndex int) int {
	const runPrime, objectPrime = 2654435761, 7919
	runCount := set.Count / seeded.RunSize
	firstRank := logIndex / (concurrentRunCount * seeded.RunSize) * concurrentRunCount
	width, offset := min(concurrentRunCount, runCount-firstRank), logIndex-firstRank*seeded.RunSize
	run := (firstRank + offset%width) * runPrime % runCount
	return run*seeded.RunSize + (offset/width*objectPrime+int(set.Hash("order", run)%seeded.RunSize))%seeded.RunSize
}

func countSegments(set seeded.Set) int {
	return (set.Count + objectsPerSegment - 1) / objectsPerSegment
}

// computeSegmentStart leaves out position 0, which denotes an absent revision or container.
func computeSegmentStart(segment int) uint64 { return uint64(segment+1) * segmentStride }

// ComputeLogEnd returns a log position above all segments of set.
func ComputeLogEnd(set seeded.Set) uint64 { return computeSegmentStart(countSegments(set)) }

// runConcurrently calls task for each number below count, and returns the first error.
func runConcurrently(count int, task func(number int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for number := range count {
		group.Go(func() error { return task(number) })
	}
	return group.Wait()
}

// NewDisk computes the offsets of all objects on the disk at position, whose log has salt.
func NewDisk(set seeded.Set, position int, salt uint64) *Disk {
	d := &Disk{Set: set, Position: position, Salt: salt, Starts: make([]Offsets, set.Count), Ends: make([]Offsets, countSegments(set))}
	_ = runConcurrently(len(d.Ends), func(segment int) error {
		var next Offsets
		for offset := range d.getSegmentStarts(segment) {
			logIndex := segment*objectsPerSegment + offset
			d.Starts[logIndex] = next
			d.listEntries(newObject(set, logIndex), &next)
		}
		d.Ends[segment] = next
		return nil
	})
	return d
}

func (d *Disk) getSegmentStarts(segment int) []Offsets {
	return d.Starts[segment*objectsPerSegment : min(len(d.Starts), (segment+1)*objectsPerSegment)]
}

// getEntries is listEntries at the object's stored offsets.
func (d *Disk) getEntries(o *object) []entry {
	next := d.Starts[o.logIndex]
	return d.listEntries(o, &next)
}

// File is a segment or a container.
type File struct {
	Path    string // relative to the disk's directory
	Size    int64
	Segment int
	// Container is the number of a container among those of Segment, or -1 for the segment itself.
	Container int
}

// ListFiles returns the files in the order in which they were written.
func (d *Disk) ListFiles() (files []File) {
	for segment, end := range d.Ends {
		start := computeSegmentStart(segment)
		files = append(files, File{Path: wal.FormatSegmentPath(start), Size: int64(end.Log), Segment: segment, Container: -1})
		for number := 0; number*blocksPerContainer < int(end.ContainerBlock); number++ {
			blockCount := min(blocksPerContainer, int(end.ContainerBlock)-number*blocksPerContainer)
			path := shardstore.FormatContainerPath(container.ID(start + uint64(number)))
			files = append(files, File{Path: path, Size: int64(blockCount) * container.Alignment, Segment: segment, Container: number})
		}
	}
	return files
}

// ReadFile fills b from offset in file. The bytes after its end are zeros.
func (d *Disk) ReadFile(b []byte, file File, offset int64) {
	clear(b)
	getOffset, read := func(next Offsets) int64 { return int64(next.Log) }, d.readEntries
	if file.Container >= 0 {
		getOffset, read = func(next Offsets) int64 { return int64(next.ContainerBlock) * container.Alignment }, d.readContainerShards
		offset += int64(file.Container) * blocksPerContainer * container.Alignment
	}
	starts := slices.Clip(d.getSegmentStarts(file.Segment))
	first := sort.Search(len(starts), func(rank int) bool { return getOffset(starts[rank]) > offset }) - 1
	for rank := first; rank < len(starts) && getOffset(starts[rank]) < offset+int64(len(b)); rank++ {
		if hasBytes := rank+1 == len(starts) || getOffset(starts[rank+1]) > getOffset(starts[rank]); hasBytes {
			read(b, offset, newObject(d.Set, file.Segment*objectsPerSegment+rank))
		}
	}
}

// readEntries copies the entries of o to b, which begins at offset in their segment.
func (d *Disk) readEntries(b []byte, offset int64, o *object) {
	for _, e := range d.getEntries(o) {
		start := int64(e.Location.Position % segmentStride)
		if start >= offset+int64(len(b)) || start+int64(e.Location.Size) <= offset {
			continue
		}
		if e.shardSize > 0 {
			e.Shard = e.computeShard()
			e.ShardChecksum = xxh3.Hash(e.Shard)
		}
		encoded := log.AppendEntry(buffer.Get(int(e.Location.Size))[:0], &e.Entry, e.Location.Position, d.Salt)
		copyOverlap(b, offset, encoded, start)
		buffer.Put(encoded)
		buffer.Put(e.Shard)
	}
}

// readContainerShards copies the shards of o to b, which begins at offset in the containers of their segment.
func (d *Disk) readContainerShards(b []byte, offset int64, o *object) {
	for part, e := range d.getEntries(o) {
		r := e.containerRange
		start := int64(r.Container%segmentStride)*blocksPerContainer*container.Alignment + r.Offset
		if low, high := max(start, offset), min(start+r.Size, offset+int64(len(b))); low < high {
			o.readStoredShard(b[low-offset:high-offset], part, d.Position, low-start)
		}
	}
}
