package localshard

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
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// Throttle is called after each I/O step of a verification, with the
// step's duration. A nil Throttle does not delay.
type Throttle func(ctx context.Context, worked time.Duration)

// VerifyShard is CheckShard followed by a verification of every checksum, at
// sweep priority. It returns the number of bytes verified.
func (d Disk) VerifyShard(ctx context.Context, e extent.Extent, throttle Throttle) (int64, error) {
	if err := d.CheckShard(e); err != nil {
		return 0, err
	}
	return d.WalkShard(ctx, e, nil, func(r extent.ShardRange) error {
		startedAt := time.Now()
		reads := []message.RangeRead{{ShardRange: r, Extent: e}}
		buffer.Put(d.ReadRanges(ctx, reads, disk.Sweep))
		if err := reads[0].Err; err != nil {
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
func (d Disk) VerifyShards(ctx context.Context, cursor string, maxBytes int64) (VerifyResult, error) {
	infos, next, err := d.Store.ListExtents(cursor, message.MaxBatchSize, maxBytes)
	if err != nil {
		return VerifyResult{}, err
	}
	v := shardVerifier{store: d.Store, shardIndexes: map[disk.ExtentID]int{}}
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
		if current, _ := d.Store.StatExtent(info.ID); current.Created.Equal(info.Created) {
			result.Damaged = append(result.Damaged, info)
		}
	}
	return result, nil
}

// verifyStepSize bounds the stored bytes of one read. The disk's scheduler lets clients interrupt it.
const verifyStepSize = 128 * extent.StoredBlockSize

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
		v.store.FetchExtents(ctx, reads, disk.Sweep, func(fillBuffers func()) { copies = append(copies, fillBuffers) })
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
		case extent.IsDamage(read.Err), errors.Is(read.Err, io.EOF):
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
	offset := int(read.Offset) / extent.StoredBlockSize * extent.BlockSize
	for storedBlock := range slices.Chunk(read.Buffer, extent.StoredBlockSize) {
		if offset == 0 {
			v.shardIndexes[read.ID] = findChecksummedIndex(read.ID, storedBlock)
		}
		if !extent.IsBlockValid(read.ID, v.shardIndexes[read.ID], offset, storedBlock) {
			return false
		}
		offset += extent.BlockSize
	}
	return true
}

// findChecksummedIndex returns the shard index for which a first block is valid, or 0 if there is none.
func findChecksummedIndex(id disk.ExtentID, storedBlock []byte) int {
	for shardIndex := range erasure.MaxShards {
		if extent.IsBlockValid(id, shardIndex, 0, storedBlock) {
			return shardIndex
		}
	}
	return 0
}
