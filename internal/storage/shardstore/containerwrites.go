package shardstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/container"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// With flash, the log and the containers are on different devices, so a disk that is restored from an
// older image lacks shards that the log lists. The catalog reveals an image from before the last checkpoint.
// For a later one, the log describes each container write, and Open verifies the latest of them.
// That costs the disk no seek while it serves.
const containerWriteStateName = "flash/container-write"

// containerWrite describes one call of writeChunks. Its log entry follows the flush, and precedes those of the shards.
type containerWrite struct {
	// startPosition was the end of the log before the write began.
	startPosition uint64
	chunks        []writtenChunk
	// entryPosition is set only by Open.
	entryPosition uint64
}

type writtenChunk struct {
	// Range is that of the chunk, and shardOffset the start of its shard in the same container.
	container.Range
	shardOffset int64
	checksum    uint64
}

func encodeContainerWrite(startPosition uint64, chunks []container.Chunk) []byte {
	b := wire.AppendInt(wire.AppendUvarint(nil, startPosition), len(chunks))
	for _, chunk := range chunks {
		shard := chunk.Reservation
		b = wire.AppendUvarint(b, uint64(shard.Container))
		b = log.AppendCounts(b, shard.Offset, shard.Offset+chunk.Offset, int64(len(chunk.Data)))
		b = wire.AppendUint64(b, xxh3.Hash(chunk.Data))
	}
	return b
}

func decodeContainerWrite(e *log.Entry) containerWrite {
	decoder := wire.NewDecoder(e.Shard)
	write := containerWrite{startPosition: decoder.Uvarint(), entryPosition: e.Location.Position}
	for range decoder.Count() {
		var chunk writtenChunk
		chunk.Container = container.ID(decoder.Uvarint())
		log.DecodeCounts(decoder, &chunk.shardOffset, &chunk.Offset, &chunk.Size)
		chunk.checksum = decoder.Uint64()
		write.chunks = append(write.chunks, chunk)
	}
	return write
}

// prepareWriteEntry returns an OnDurable that logs the write of chunks, and then calls onDurable unless that is nil.
func (s *Store) prepareWriteEntry(chunks []container.Chunk, onDurable func() error) func() error {
	s.mutex.Lock()
	startPosition := s.log.GetEnd()
	s.mutex.Unlock()
	encoded := encodeContainerWrite(startPosition, chunks)
	return func() error {
		err := repeatWhileBusy(func() error { return s.tables.SetState(containerWriteStateName, encoded) })
		if err != nil || onDurable == nil {
			return err
		}
		return onDurable()
	}
}

// VerifyRecentWrites is a tablestore.ExtentVerifier. It finds the shards whose bytes an older image of the disk lacks,
// and with lacksEntries those that a lost entry had freed.
func (s *Store) VerifyRecentWrites(catalogEnd uint64, lacksEntries bool) (removals []log.Entry, err error) {
	writes, err := s.listWritesAfter(catalogEnd)
	if err != nil {
		return nil, err
	}
	lost, err := s.findRolledBackShards(writes)
	if err == nil && lacksEntries {
		err = s.addFreedShards(lost)
	}
	for id := range lost {
		removals = append(removals, newRemoval(id))
	}
	return removals, err
}

func (s *Store) listWritesAfter(start uint64) (writes []containerWrite, err error) {
	latest, err := s.tables.Get(log.StateTable, containerWriteStateName)
	if err != nil {
		return nil, err
	}
	// This Open may have moved the segments off flash. A disk that had no flash is spared the scan.
	hasRecentWrite := len(latest) > 0 && latest[0].Revision.Token >= start
	reader := s.log.NewReader(context.Background(), scheduler.Maintenance)
	for _, source := range s.log.ListSegments() {
		if !hasRecentWrite && !s.volume.IsOnFlash(source.Path) {
			continue
		}
		err := reader.Scan(log.Span{Start: max(start, source.Start), End: source.End}, func(e *log.Entry) bool {
			isWrite := e.Kind == log.KindPut && e.Table == log.StateTable && e.Key == containerWriteStateName
			if isWrite && e.IsShardValid() {
				writes = append(writes, decodeContainerWrite(e))
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// findRolledBackShards goes back in time. One intact chunk proves that the disk has all writes that
// ended before its own began, so without a rollback only the last few are read.
func (s *Store) findRolledBackShards(writes []containerWrite) (map[ExtentID]bool, error) {
	lost := map[ExtentID]bool{}
	var intactEnd uint64
	for _, write := range slices.Backward(writes) {
		if write.entryPosition < intactEnd {
			break
		}
		for _, chunk := range write.chunks {
			id, err := s.verifyChunk(chunk)
			switch {
			case err == nil:
				intactEnd = max(intactEnd, write.startPosition)
			case errors.Is(err, errChunkLost):
				lost[id] = true
			case errors.Is(err, errcode.ShardNotFound), errors.Is(err, errcode.ShardCorrupt):
				// Neither a removed shard nor a bad sector says anything about the age of the disk.
			default:
				return nil, err
			}
		}
	}
	return lost, nil
}

var errChunkLost = errors.New("the container lacks the chunk")

// verifyChunk returns the ID of the shard that has chunk, or errcode.ShardNotFound if there is none.
func (s *Store) verifyChunk(chunk writtenChunk) (ExtentID, error) {
	id, err := s.findShardAt(chunk.Container, chunk.shardOffset)
	if err != nil {
		return id, err
	}
	data := make([]byte, chunk.Size)
	err = s.device.ReadFileAt(context.Background(), s.resolveContainerPath(chunk.Container), data, chunk.Offset, scheduler.Maintenance)
	isAbsent := errors.Is(err, errcode.ShardNotFound) || errors.Is(err, io.EOF)
	if isAbsent || err == nil && xxh3.Hash(data) != chunk.checksum {
		return id, errChunkLost
	}
	return id, err
}

func (s *Store) findShardAt(containerID container.ID, offset int64) (ExtentID, error) {
	start := encodeRangeKey(container.Range{Container: containerID, Offset: offset})
	end := encodeRangeKey(container.Range{Container: containerID, Offset: offset + 1})
	var found *storedExtent
	err := s.scanExtentOrder(start, end, func(_ string, stored *storedExtent) bool {
		found = stored
		return false
	})
	if found == nil {
		return ExtentID{}, cmp.Or[error](err, errcode.ShardNotFound)
	}
	return found.ID, err
}
