package extent

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/buffer"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/storage/disk"
)

const (
	// blockSize is the number of shard bytes under one checksum.
	blockSize       = 64 << 10
	checksumSize    = 8
	storedBlockSize = blockSize + checksumSize

	// defaultUnitSize makes a part of 8 MiB one stripe. An unaligned 64 KiB range then touches
	// 1.09 disks on average. See journal/extent-containers.md.
	defaultUnitSize  = 16 * blockSize
	version1UnitSize = 8 * blockSize
)

// countRequiredShards returns how many shards of e must be durable for it to
// survive the loss of any ParityCount disks.
func countRequiredShards(geometry topology.Geometry, e Extent) int {
	if e.Members != 0 {
		return e.DataShards + geometry.ParityCount
	}
	return max(geometry.WriteQuorum(), e.DataShards+geometry.ParityCount)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// computeStoredSize returns the size of size shard bytes with their checksums.
func computeStoredSize(size int) int { return size + checksumSize*divideRoundingUp(size, blockSize) }

// ShardSize returns the size of each shard. It excludes checksums, like every size and offset not named "stored".
func (e Extent) ShardSize() int { return divideRoundingUp(int(e.Size), e.DataShards) }

func (e Extent) storedShardSize() int64 { return int64(computeStoredSize(e.ShardSize())) }

func (e Extent) getUnitSize() int { return cmp.Or(e.UnitSize, version1UnitSize) }

// HasShardAt reports whether the disk at position stores a shard of e instead of a placeholder.
func (e Extent) HasShardAt(position int) bool { return e.Members == 0 || e.Members.Has(position) }

// getMembers returns the disks that store a shard.
func (e Extent) getMembers(diskCount int) quorum.Mask {
	return cmp.Or(e.Members, quorum.Mask(1<<diskCount-1))
}

// findPosition returns the disk of a shard. The shards follow each other on the members, starting
// at Rotation and wrapping around.
func (e Extent) findPosition(shardIndex, diskCount int) int {
	for step := range diskCount {
		position := (e.Rotation + step) % diskCount
		if !e.HasShardAt(position) {
			continue
		}
		if shardIndex == 0 {
			return position
		}
		shardIndex--
	}
	panic(fmt.Sprintf("%v: members=%b lack a shard among diskCount=%d", e, e.Members, diskCount))
}

// findShardIndex is the inverse of findPosition for a member.
func (e Extent) findShardIndex(position, diskCount int) (shardIndex int) {
	for earlier := e.Rotation % diskCount; earlier != position; earlier = (earlier + 1) % diskCount {
		if e.HasShardAt(earlier) {
			shardIndex++
		}
	}
	return shardIndex
}

// fitsGeometry reports whether all shards of e have a disk.
func (e Extent) fitsGeometry(diskCount int) bool {
	return e.DataShards <= diskCount && int(e.Members) < 1<<diskCount
}

// shardRange is a range of bytes of the shard at index.
type shardRange struct{ index, offset, length int }

func (r shardRange) end() int { return r.offset + r.length }

// covers reports whether r includes the offsets of other, whatever its index.
func (r shardRange) covers(other shardRange) bool {
	return r.offset <= other.offset && r.end() >= other.end()
}

// locateBytes returns the longest range of a data shard that starts with the
// extent's byte at offset. The last stripe is divided evenly among the shards.
func (e Extent) locateBytes(offset int) shardRange {
	unitSize := e.getUnitSize()
	fullStripeSize := e.DataShards * unitSize
	stripeIndex := offset / fullStripeSize
	offsetInStripe := offset % fullStripeSize
	stripeSize := min(fullStripeSize, int(e.Size)-stripeIndex*fullStripeSize)
	stripeUnitSize := divideRoundingUp(stripeSize, e.DataShards)
	offsetInUnit := offsetInStripe % stripeUnitSize
	return shardRange{
		index:  offsetInStripe / stripeUnitSize,
		offset: stripeIndex*unitSize + offsetInUnit,
		length: min(stripeUnitSize-offsetInUnit, stripeSize-offsetInStripe),
	}
}

// computeChecksum binds block to its extent, shard and offset, so that a
// misdirected write or a swapped file fails verification.
func computeChecksum(id disk.ExtentID, shardIndex, offset int, block []byte) uint64 {
	var location [len(id) + 8]byte
	copy(location[:], id[:])
	binary.LittleEndian.PutUint32(location[len(id):], uint32(shardIndex))
	binary.LittleEndian.PutUint32(location[len(id)+4:], uint32(offset))
	return xxh3.Hash(block) ^ xxh3.Hash(location[:])
}

// appendStoredParts appends the stored form of data to parts without copying it:
// each block, then its checksum. offset is a multiple of blockSize.
func appendStoredParts(parts [][]byte, id disk.ExtentID, shardIndex, offset int, data []byte) [][]byte {
	checksums := make([]byte, checksumSize*divideRoundingUp(len(data), blockSize))
	for start := 0; start < len(data); start += blockSize {
		block := data[start:min(start+blockSize, len(data))]
		binary.LittleEndian.PutUint64(checksums, computeChecksum(id, shardIndex, offset+start, block))
		parts = append(parts, block, checksums[:checksumSize])
		checksums = checksums[checksumSize:]
	}
	return parts
}

// copyToStoredForm returns the parts of appendStoredParts in one buffer from buffer.Get.
func copyToStoredForm(id disk.ExtentID, shardIndex, offset int, data []byte) []byte {
	stored := buffer.Get(computeStoredSize(len(data)))[:0]
	for _, part := range appendStoredParts(nil, id, shardIndex, offset, data) {
		stored = append(stored, part...)
	}
	return stored
}

// locateStoredBlocks returns the stored offset and size of the blocks that cover r.
func (e Extent) locateStoredBlocks(r shardRange) (offset, size int) {
	offset = r.offset / blockSize * storedBlockSize
	end := min(divideRoundingUp(r.end(), blockSize)*blockSize, e.ShardSize())
	return offset, computeStoredSize(end) - offset
}

// isBlockValid verifies a block that is followed by its checksum.
func isBlockValid(id disk.ExtentID, shardIndex, offset int, storedBlock []byte) bool {
	size := len(storedBlock) - checksumSize
	return size > 0 && binary.LittleEndian.Uint64(storedBlock[size:]) == computeChecksum(id, shardIndex, offset, storedBlock[:size])
}

// appendVerifiedRange verifies the stored blocks that cover r, and appends the bytes of r to output.
// stored may be in the spare capacity of output.
func appendVerifiedRange(output []byte, id disk.ExtentID, r shardRange, stored []byte) ([]byte, error) {
	extended := output
	offset := r.offset / blockSize * blockSize
	for storedBlock := range slices.Chunk(stored, storedBlockSize) {
		if !isBlockValid(id, r.index, offset, storedBlock) {
			return output, fmt.Errorf("checksum mismatch at shardIndex=%d, offset=%d: %w", r.index, offset, disk.ErrCorrupt)
		}
		extended = append(extended, storedBlock[max(0, r.offset-offset):min(blockSize, r.end()-offset)]...)
		offset += blockSize
	}
	return extended, nil
}
