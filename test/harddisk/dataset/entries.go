// Package dataset puts a seeded.Set on one disk of a set of 16 without storing its log and containers.
// Only the index is written. Disk.ReadFile computes all other bytes, with their parity and checksums.
package dataset

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"sync"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/cli/bench"
	"skerry/internal/cli/bench/seeded"
	"skerry/internal/extent"
	"skerry/internal/format/diskset"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/container"
	"skerry/internal/storage/log"
	"skerry/internal/storage/shardstore"
)

const (
	// Bucket holds all objects.
	Bucket = "skerry-bench"

	diskCount        = 16
	parityCount      = 4
	inlineDataShards = 4
	maxDataShards    = diskCount - parityCount - 1
	allPositions     = diskset.Mask(1<<diskCount - 1)

	// tokensPerObject keeps all tokens below the first token ceiling of a disk.
	tokensPerObject = 128
	// The objects were written at intervals of writeInterval from firstWriteTime, in Unix milliseconds.
	firstWriteTime = 1_767_225_600_000
	writeInterval  = 18
	// Each of gatewayCount gateways draws a new request origin after objectsPerRestart objects.
	gatewayCount      = 48
	objectsPerRestart = 500_000
)

var (
	getBodies = sync.OnceValue(bench.NewBodies)
	codecs    = extent.NewCodecs(diskCount)
)

// FindHolder returns the position of the disk that stores the whole body of the small object at key.
func FindHolder(key string) int {
	return protocol.FindPartition(0, recordname.FormatObject(Bucket, key), allPositions)
}

// object is one object of the set, without its body.
type object struct {
	set seeded.Set
	// index is the object's rank in key order, and logIndex that in the order of writing.
	index, logIndex int
	key, name       string
	size            int64
	extents         []extent.Extent
}

func newObject(set seeded.Set, logIndex int) *object {
	index := findObjectIndex(set, logIndex)
	o := &object{set: set, index: index, logIndex: logIndex, key: set.FormatKey(index), size: set.ComputeSize(index)}
	o.name = recordname.FormatObject(Bucket, o.key)
	switch seeded.GetClass(index) {
	case seeded.Medium:
		o.extents = []extent.Extent{o.planExtent(0, o.size, chooseDataShards(int(o.size)))}
	case seeded.Large:
		for part := range seeded.PartCount {
			e := o.planExtent(part, seeded.PartSize, maxDataShards)
			e.StartsGroup = part%container.GroupLength == 0
			o.extents = append(o.extents, e)
		}
	}
	return o
}

// chooseDataShards follows the table of docs/extent-format.md.
func chooseDataShards(size int) int {
	return max(2, min(4, extent.DivideRoundingUp(size, 320<<10)), extent.DivideRoundingUp(size, 768<<10))
}

func computeDataID(set seeded.Set, index int) (id extent.DataID) {
	binary.BigEndian.PutUint64(id[:], set.Hash("data", index))
	return id
}

// planExtent returns an extent of one stripe.
func (o *object) planExtent(part int, size int64, dataShards int) extent.Extent {
	dataID := computeDataID(o.set, o.index)
	e := extent.Extent{
		Size: size, DataShards: dataShards, Rotation: (int(dataID[0]) + part/container.GroupLength*dataShards) % diskCount,
		Coding: extent.Coding{Code: extent.CodeReedSolomon, UnitSize: extent.DefaultUnitSize},
	}
	binary.BigEndian.PutUint64(e.ID[copy(e.ID[:], dataID[:]):], o.set.Hash("extent", o.index*seeded.PartCount+part))
	if dataShards < maxDataShards {
		for shard := range dataShards + parityCount + 1 {
			e.Members |= diskset.MaskOf((e.Rotation + shard) % diskCount)
		}
	}
	return e
}

func (o *object) isMultipart() bool { return len(o.extents) > 1 }

func (o *object) getWriteTime() time.Time {
	return time.UnixMilli(firstWriteTime + int64(o.logIndex)*writeInterval)
}

// drawChecksum returns a random CRC32. Like the ETag, it does not depend on the body, which would take hours to hash.
func (o *object) drawChecksum(part int) codec.Checksum {
	value := uint32(o.set.Hash("checksum", o.index*(seeded.PartCount+1)+part))
	return codec.Checksum{Algorithm: codec.ChecksumCRC32, Value: binary.BigEndian.AppendUint32(nil, value)}
}

// encodeRecord returns the object's record, and its extent map if that is the record's Data.
func (o *object) encodeRecord() (stored revisioned.Record, dataSize int, extentMap []byte) {
	digest := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, o.set.Hash("etag", o.index)), o.set.Hash("md5", o.index))
	decoded := codec.ObjectRecord{Info: codec.Info{Size: o.size, ETag: hex.EncodeToString(digest), Checksum: o.drawChecksum(0)}}
	decoded.ContentType = o.set.GetContentType(o.index)
	for _, pair := range o.set.ListUserMetadata(o.index) {
		decoded.User = append(decoded.User, codec.Pair{Name: pair[0], Value: pair[1]})
	}
	var parts []codec.Part
	if o.isMultipart() {
		for number := 1; number <= len(o.extents); number++ {
			parts = append(parts, codec.Part{Number: number, Size: seeded.PartSize, Checksum: o.drawChecksum(number)})
		}
		decoded.ETag += fmt.Sprintf("-%d", len(parts))
		decoded.PartCount, decoded.Checksum.PartCount, decoded.UploadDataID = len(parts), len(parts), computeDataID(o.set, o.index)
	}
	dataSize = int(o.size)
	if len(o.extents) > 0 {
		decoded.HasExtentMap, decoded.Content = true, codec.EncodeExtentMap(parts, codec.ChecksumCRC32, o.extents)
	}
	write := decoded.Encode(recordname.KindObject)
	if write.HasExtents {
		dataSize = len(write.Data)
	}
	random := o.set.Hash("request", o.index)
	token := uint64(o.logIndex+1)*tokensPerObject + random%diskCount
	origin := o.set.Hash("origin", o.logIndex/objectsPerRestart*gatewayCount+int(random>>32%gatewayCount))
	state := record.State{
		Exists: true,
		Value: record.Value{
			Revision: revisioned.Revision{Token: token}, ModTime: o.getWriteTime(), ETag: write.ETag, Meta: write.Meta, DataSize: dataSize, HasExtents: write.HasExtents,
		},
		Requests: protocol.RequestList{FirstToken: token, IDs: []protocol.RequestID{{Origin: origin, Sequence: uint64(1<<24 + o.logIndex/2)}}},
	}
	stored = state.Encode(o.name, inlineDataShards)
	stored.Flags |= revisioned.Marked
	return stored, dataSize, write.Data
}

// formatParent returns the name of the record for which the extent of part was written.
func (o *object) formatParent(part int) string {
	if !o.isMultipart() {
		return o.name
	}
	uploadID := fmt.Sprintf("%016x%s", o.getWriteTime().UnixNano(), computeDataID(o.set, o.index))
	return recordname.UploadRef{Bucket: Bucket, Key: o.key, UploadID: uploadID}.FormatPartName(part + 1)
}

// readBlock returns the bytes of the shard at shardIndex, in the block that begins at offset.
func (o *object) readBlock(part, shardIndex, offset int) []byte {
	e := o.extents[part]
	size := min(extent.BlockSize, e.ShardSize()-offset)
	readData := func(shardIndex int) []byte {
		start := int64(shardIndex*e.ShardSize() + offset)
		data := buffer.Get(size)
		dataSize := max(0, min(int64(size), e.Size-start))
		getBodies().ReadAt(data[:dataSize], o.key, o.size, int64(part)*seeded.PartSize+start)
		clear(data[dataSize:])
		return data
	}
	if shardIndex < e.DataShards {
		return readData(shardIndex)
	}
	shards := make([][]byte, e.GetMembers(diskCount).Count())
	for index := range e.DataShards {
		shards[index] = readData(index)
		defer buffer.Put(shards[index])
	}
	return computeShard(codecs.Get(e), shards, e.DataShards, shardIndex)
}

func computeShard(code *erasure.Codec, shards [][]byte, dataShards, shardIndex int) []byte {
	shard, err := code.Reconstruct(shards, dataShards, shardIndex)
	if err != nil {
		panic(fmt.Sprintf("compute shardIndex=%d: %v", shardIndex, err))
	}
	return shard
}

// readStoredShard fills b from storedOffset in the shard that the disk at position has of the extent of part.
func (o *object) readStoredShard(b []byte, part, position int, storedOffset int64) {
	e := o.extents[part]
	shardIndex := e.FindShardIndex(position, diskCount)
	for block := storedOffset / extent.StoredBlockSize; block*extent.StoredBlockSize < min(e.StoredShardSize(), storedOffset+int64(len(b))); block++ {
		data := o.readBlock(part, shardIndex, int(block)*extent.BlockSize)
		start := block * extent.StoredBlockSize
		for _, stored := range extent.AppendStoredParts(nil, e.ID, shardIndex, int(block)*extent.BlockSize, data) {
			copyOverlap(b, storedOffset, stored, start)
			start += int64(len(stored))
		}
		buffer.Put(data)
	}
}

// computeInlineShard returns the bytes that the disk at position stores with the object's record, in a buffer from buffer.Get.
func (o *object) computeInlineShard(stored *revisioned.Record, dataSize int, extentMap []byte, position int) []byte {
	shardSize := int(stored.ShardSize)
	body := buffer.Get(inlineDataShards * shardSize)
	if copy(body, extentMap) == 0 {
		getBodies().ReadAt(body[:dataSize], o.key, o.size, 0)
	}
	clear(body[dataSize:])
	if stored.Flags&revisioned.HasBody != 0 {
		return body
	}
	defer buffer.Put(body)
	shards := make([][]byte, diskCount)
	for index := range inlineDataShards {
		shards[index] = body[index*shardSize:][:shardSize]
	}
	return computeShard(codecs.Get(extent.Extent{}), shards, inlineDataShards, position)
}

// copyOverlap copies the bytes that two ranges of one file share.
func copyOverlap(destination []byte, destinationOffset int64, source []byte, sourceOffset int64) {
	start := max(destinationOffset, sourceOffset)
	if start < min(destinationOffset+int64(len(destination)), sourceOffset+int64(len(source))) {
		copy(destination[start-destinationOffset:], source[start-sourceOffset:])
	}
}

// entry is a log entry without its shard.
type entry struct {
	log.Entry
	shardSize int
	// computeShard returns the shard, if shardSize is not 0, in a buffer from buffer.Get.
	computeShard func() []byte
	// containerRange is empty unless the entry describes a shard in a container.
	containerRange container.Range
}

// locateEntry sets the Location of e, and advances next past it.
func (d *Disk) locateEntry(e *entry, segmentStart uint64, next *Offsets) {
	scratch := buffer.Get(e.GetMaxSize())
	defer buffer.Put(scratch)
	log.AppendEntry(scratch[:0], &e.Entry, segmentStart+uint64(next.Log), d.Salt)
	e.Location.Size += uint32(e.shardSize)
	next.Log += e.Location.Size
}

// listEntries returns the entries of the object's extents and then that of its record, and advances next past them.
func (d *Disk) listEntries(o *object, next *Offsets) []entry {
	segmentStart := computeSegmentStart(o.logIndex / objectsPerSegment)
	entries := make([]entry, len(o.extents)+1)
	for part, e := range o.extents {
		created := &entries[part]
		info := shardstore.ExtentInfo{Parent: []byte(o.formatParent(part)), Created: o.getWriteTime()}
		if e.HasShardAt(d.Position) {
			info.Size = e.StoredShardSize()
		}
		if info.Size > shardstore.MaxLoggedExtentSize {
			created.containerRange = next.reserveContainerRange(segmentStart, info.Size)
		} else {
			created.shardSize = int(info.Size)
			created.computeShard = func() []byte {
				shard := buffer.Get(int(info.Size))
				o.readStoredShard(shard, part, d.Position, 0)
				return shard
			}
		}
		stored := revisioned.Record{
			Revision: revisioned.Revision{Token: segmentStart + uint64(next.Log)}, Flags: revisioned.Marked,
			Header: shardstore.EncodeLoadedExtent(info, created.containerRange),
		}
		created.Entry = log.NewPutEntry(log.ExtentTable, string(e.ID[:]), stored, nil)
		created.ShardSize = uint32(created.shardSize)
		d.locateEntry(created, segmentStart, next)
	}

	stored, dataSize, extentMap := o.encodeRecord()
	last := &entries[len(o.extents)]
	last.Entry = log.NewPutEntry(log.RecordTable, o.name, stored, nil)
	last.shardSize = erasure.ShardSize(dataSize, inlineDataShards)
	last.ShardSize = uint32(last.shardSize)
	if dataSize > 0 && protocol.FindPartition(0, o.name, allPositions) == d.Position {
		last.Flags |= revisioned.HasBody
		last.shardSize *= inlineDataShards
	}
	last.computeShard = func() []byte { return o.computeInlineShard(&last.Record, dataSize, extentMap, d.Position) }
	d.locateEntry(last, segmentStart, next)
	return entries
}
