// Package localshard reads, verifies and writes the extent shards of one of this server's disks. It
// adds the block checksums to the store, which treats a shard as opaque bytes.
package localshard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/cluster/quorum"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// MaxStepSize is the maximum size of one read of a repair or verification. A hard disk transfers it
// in about 20 ms, so seeks take less than a third of a rebuild.
const MaxStepSize = 4 << 20

// Disk is an open disk of this server, and its set.
type Disk struct {
	Store *disk.Store
	Set   *quorum.Set
}

// FindShardIndex returns the index of the disk's shard of e.
func (d Disk) FindShardIndex(e extent.Extent) int {
	return e.FindShardIndex(d.Set.Position, d.Set.DiskCount)
}

// GetShardSize returns 0 if the disk stores only a placeholder of e.
func (d Disk) GetShardSize(e extent.Extent) int {
	if !e.HasShardAt(d.Set.Position) {
		return 0
	}
	return e.ShardSize()
}

// CheckShard checks the presence and size of the shard or placeholder of e without reading it.
// The error satisfies extent.IsDamage if the shard needs repair.
func (d Disk) CheckShard(e extent.Extent) error {
	info, err := d.Store.StatExtent(e.ID)
	if err != nil {
		return fmt.Errorf("%v: %w", e, err)
	}
	return e.CheckStoredSize(d.Set.Position, info.Size)
}

// Admit is called before each I/O step of a repair, and returns the step's size:
// maxSize or a smaller multiple of the block size. A nil Admit does not delay.
type Admit func(ctx context.Context, maxSize int) int

// WalkShard calls step for consecutive ranges of the local shard of e, and
// returns the number of bytes processed.
func (d Disk) WalkShard(ctx context.Context, e extent.Extent, admit Admit, step func(extent.ShardRange) error) (int64, error) {
	r := extent.ShardRange{Index: d.FindShardIndex(e)}
	for ; r.Offset < d.GetShardSize(e); r.Offset += r.Length {
		r.Length = min(MaxStepSize, e.ShardSize()-r.Offset)
		if admit != nil {
			r.Length = admit(ctx, r.Length)
		}
		err := ctx.Err()
		if err == nil {
			err = step(r)
		}
		if err != nil {
			return int64(r.Offset), err
		}
	}
	return int64(r.Offset), nil
}

// ReadRanges sets the error of each read, and returns the verified bytes of those that
// succeeded. The result comes from buffer.Get, and has 8 spare bytes for each read.
func (d Disk) ReadRanges(ctx context.Context, reads []message.RangeRead, priority disk.Priority) []byte {
	return d.ReadRangeLists(ctx, [][]message.RangeRead{reads}, priority)[0]
}

// ReadRangeLists returns the result of ReadRanges for each of lists. Ranges that are adjacent on the disk share a seek.
func (d Disk) ReadRangeLists(ctx context.Context, lists [][]message.RangeRead, priority disk.Priority) [][]byte {
	outputs := make([][]byte, len(lists))
	var storedReads []disk.ExtentRead
	for index, reads := range lists {
		storedReads, outputs[index] = appendStoredReads(storedReads, reads)
	}
	d.Store.ReadExtents(ctx, storedReads, priority)
	for index, reads := range lists {
		outputs[index] = d.appendVerifiedRanges(outputs[index], reads, storedReads[:len(reads)])
		storedReads = storedReads[len(reads):]
	}
	return outputs
}

// appendStoredReads adds the blocks of each of reads. output is the empty start of their common buffer.
func appendStoredReads(storedReads []disk.ExtentRead, reads []message.RangeRead) (_ []disk.ExtentRead, output []byte) {
	totalSize := 0
	for _, read := range reads {
		_, storedSize := read.Extent.LocateStoredBlocks(read.ShardRange)
		totalSize += storedSize
	}
	unassigned := buffer.Get(totalSize)
	output = unassigned[:0]
	storedReads = slices.Grow(storedReads, len(reads))
	for _, read := range reads {
		storedOffset, storedSize := read.Extent.LocateStoredBlocks(read.ShardRange)
		storedReads = append(storedReads, disk.ExtentRead{ID: read.Extent.ID, Offset: int64(storedOffset), Buffer: unassigned[:storedSize]})
		unassigned = unassigned[storedSize:]
	}
	return storedReads, output
}

// appendVerifiedRanges sets the error of each of reads from its element of storedReads.
func (d Disk) appendVerifiedRanges(output []byte, reads []message.RangeRead, storedReads []disk.ExtentRead) []byte {
	for index, stored := range storedReads {
		read := &reads[index]
		switch {
		case errors.Is(stored.Err, io.EOF):
			read.Err = fmt.Errorf("shard is truncated before storedOffset=%d: %w", int(stored.Offset)+len(stored.Buffer), disk.ErrCorrupt)
		case stored.Err != nil:
			read.Err = stored.Err
			continue
		default:
			output, read.Err = extent.AppendVerifiedRange(output, stored.ID, read.ShardRange, stored.Buffer)
		}
		if read.Err != nil {
			d.Store.CountCorruption()
		}
	}
	return output
}
