package extent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

// Throttle is called after each I/O step of a verification, with the
// step's duration. A nil Throttle does not delay.
type Throttle func(ctx context.Context, worked time.Duration)

// reportDamage queues the local shard of e for repair if err says that it is missing or corrupt. Every
// request that finds such a shard must call it, or the disk would still count as complete.
func (s *Service) reportDamage(request diskRequest, e Extent, err error) {
	if !IsDamage(err) {
		return
	}
	s.counters.damagedShards.Add(1)
	item := repairqueue.Item{Kind: repairqueue.CorruptShard, Key: string(e.ID[:])}
	if info, _ := request.store.StatExtent(e.ID); len(info.Owner) == 0 {
		item.Kind = repairqueue.AbsentShard
	}
	if queue := s.replicas.RepairQueue(request.set.Index); queue != nil {
		queue.Report(item)
	}
}

// IsDamage reports whether err means that a shard is missing or corrupt.
func IsDamage(err error) bool {
	return errors.Is(err, disk.ErrNotFound) || errors.Is(err, disk.ErrCorrupt)
}

// CheckShard checks the presence and size of the local shard or placeholder of e without reading it.
// The error matches disk.ErrNotFound or disk.ErrCorrupt if the shard needs repair.
func (s *Service) CheckShard(set int, e Extent) error {
	store, err := s.findStore(set)
	if err != nil {
		return err
	}
	info, err := store.StatExtent(e.ID)
	if err != nil {
		return fmt.Errorf("%v: %w", e, err)
	}
	return e.checkStoredSize(s.sets.Get(set).Position, info.Size)
}

func (e Extent) checkStoredSize(position int, storedSize int64) error {
	var expected int64
	if e.HasShardAt(position) {
		expected = e.storedShardSize()
	}
	if storedSize != expected {
		return fmt.Errorf("%v: storedSize=%d, expected %d: %w", e, storedSize, expected, disk.ErrCorrupt)
	}
	return nil
}

// VerifyShard is CheckShard followed by a verification of every checksum, at
// scrub priority. It returns the number of bytes verified.
func (s *Service) VerifyShard(ctx context.Context, set int, e Extent, throttle Throttle) (int64, error) {
	store, err := s.findStore(set)
	if err == nil {
		err = s.CheckShard(set, e)
	}
	if err != nil {
		return 0, err
	}
	return s.walkLocalShard(ctx, set, e, nil, func(r shardRange) error {
		startedAt := time.Now()
		reads := []localRead{{shardRange: r, extent: e}}
		buffer.Put(readLocalRanges(ctx, store, reads, disk.Scrub))
		if err := reads[0].err; err != nil {
			return fmt.Errorf("%v: %w", e, err)
		}
		if throttle != nil {
			throttle(ctx, time.Since(startedAt))
		}
		return nil
	})
}

// VerifyResult is the outcome of VerifyShards.
type VerifyResult struct {
	// Damaged holds the shards that are unreadable, truncated or corrupt, or whose file is missing.
	Damaged       []disk.ExtentInfo
	VerifiedBytes int64
	// NextCursor is "" after the last shard.
	NextCursor string
}

// VerifyShards reads about maxBytes of local shards from the disk itself, in physical order, and
// verifies their checksums. It needs no record. cursor is "" or the NextCursor of an earlier call.
func (s *Service) VerifyShards(ctx context.Context, set int, cursor string, maxBytes int64) (VerifyResult, error) {
	store, err := s.findStore(set)
	if err != nil {
		return VerifyResult{}, err
	}
	infos, next, err := store.ListExtents(cursor, maxBatchSize, maxBytes)
	if err != nil {
		return VerifyResult{}, err
	}
	v := shardVerifier{store: store, shardIndexes: map[disk.ExtentID]int{}}
	if err := v.verifyShards(ctx, infos); err != nil {
		return VerifyResult{}, err
	}
	result := VerifyResult{NextCursor: next}
	for _, info := range infos {
		result.VerifiedBytes += info.Size
		if !slices.Contains(v.damagedIDs, info.ID) {
			continue
		}
		// A shard that was removed or replaced since the listing is not damaged.
		if current, _ := store.StatExtent(info.ID); current.Created.Equal(info.Created) {
			result.Damaged = append(result.Damaged, info)
		}
	}
	return result, nil
}

// verifyStepSize bounds the stored bytes of one read. The disk's scheduler lets clients interrupt it.
const verifyStepSize = 128 * storedBlockSize

// shardVerifier checks the blocks of consecutive shards, which it collects into large reads.
type shardVerifier struct {
	store *disk.Store
	// shardIndexes holds the index that matches the checksum of each shard's first block.
	shardIndexes map[disk.ExtentID]int
	damagedIDs   []disk.ExtentID
}

// verifyShards checks each step while it reads the next, so that the disk does not wait for the CPU.
func (v *shardVerifier) verifyShards(ctx context.Context, infos []disk.ExtentInfo) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(1)
	for reads, pooled := range splitIntoVerifySteps(infos) {
		var copies []func()
		v.store.FetchExtents(ctx, reads, disk.Scrub, func(fillBuffers func()) { copies = append(copies, fillBuffers) })
		checks.Go(func() error {
			defer buffer.Put(pooled)
			for _, fillBuffers := range copies {
				fillBuffers()
			}
			return v.checkReads(reads)
		})
	}
	return checks.Wait()
}

// splitIntoVerifySteps yields the reads of each step, and their memory from buffer.Get.
func splitIntoVerifySteps(infos []disk.ExtentInfo) iter.Seq2[[]disk.ExtentRead, []byte] {
	return func(yield func([]disk.ExtentRead, []byte) bool) {
		var reads []disk.ExtentRead
		pooled := buffer.Get(verifyStepSize)
		unassigned := pooled
		for _, info := range infos {
			for offset := int64(0); offset < info.Size; offset += verifyStepSize {
				size := int(min(verifyStepSize, info.Size-offset))
				if size > len(unassigned) {
					if !yield(reads, pooled) {
						return
					}
					reads = nil
					pooled = buffer.Get(verifyStepSize)
					unassigned = pooled
				}
				reads = append(reads, disk.ExtentRead{ID: info.ID, Offset: offset, Buffer: unassigned[:size]})
				unassigned = unassigned[size:]
			}
		}
		yield(reads, pooled)
	}
}

func (v *shardVerifier) checkReads(reads []disk.ExtentRead) error {
	for _, read := range reads {
		switch {
		case IsDamage(read.Err), errors.Is(read.Err, io.EOF):
			v.damagedIDs = append(v.damagedIDs, read.ID)
		case read.Err != nil:
			return read.Err
		case !v.hasValidBlocks(read):
			v.store.CountCorruption()
			v.damagedIDs = append(v.damagedIDs, read.ID)
		}
	}
	return nil
}

func (v *shardVerifier) hasValidBlocks(read disk.ExtentRead) bool {
	offset := int(read.Offset) / storedBlockSize * blockSize
	for storedBlock := range slices.Chunk(read.Buffer, storedBlockSize) {
		if offset == 0 {
			v.shardIndexes[read.ID] = findChecksummedIndex(read.ID, storedBlock)
		}
		if !isBlockValid(read.ID, v.shardIndexes[read.ID], offset, storedBlock) {
			return false
		}
		offset += blockSize
	}
	return true
}

// findChecksummedIndex returns the shard index for which a first block is valid, or 0 if there is none.
func findChecksummedIndex(id disk.ExtentID, storedBlock []byte) int {
	for shardIndex := range erasure.MaxShards {
		if isBlockValid(id, shardIndex, 0, storedBlock) {
			return shardIndex
		}
	}
	return 0
}
