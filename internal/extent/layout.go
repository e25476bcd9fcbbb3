package extent

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/disk"
)

const (
	// blockSize is the number of shard bytes under one checksum.
	blockSize       = 64 << 10
	checksumSize    = 8
	storedBlockSize = blockSize + checksumSize

	// unitSize is the number of consecutive object bytes in one shard of a full
	// stripe. With eight blocks in a unit, an unaligned 64 KiB range touches 1.125
	// disks on average instead of two. See journal/extent-layout.md.
	unitSize = 8 * blockSize

	// targetShardSize is the least data that justifies one more seek when a
	// small extent is read in full.
	targetShardSize = 128 << 10
)

// chooseDataShards returns the data shard count of an extent whose first stripe
// has size bytes. It continues the inline code and grows with size up to limit.
func chooseDataShards(geometry topology.Geometry, size, limit int) int {
	return min(limit, max(geometry.InlineDataShards(), divideRoundingUp(size, targetShardSize)))
}

// countRequiredShards returns how many shards of e must be durable for it to
// survive the loss of any ParityCount disks.
func countRequiredShards(geometry topology.Geometry, e Extent) int {
	return max(geometry.WriteQuorum(), e.DataShards+geometry.ParityCount)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// computeStoredSize returns the size of size shard bytes with their checksums.
func computeStoredSize(size int) int { return size + checksumSize*divideRoundingUp(size, blockSize) }

// shardSize excludes checksums, like every size and offset not named "stored".
func (e Extent) shardSize() int { return divideRoundingUp(int(e.Size), e.DataShards) }

func (e Extent) storedShardSize() int64 { return int64(computeStoredSize(e.shardSize())) }

func (e Extent) findPosition(shardIndex, diskCount int) int {
	return (shardIndex + e.Rotation) % diskCount
}

func (e Extent) findShardIndex(position, diskCount int) int {
	return (position + diskCount - e.Rotation%diskCount) % diskCount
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
	fullStripeSize := e.DataShards * unitSize
	stripeIndex, offsetInStripe := offset/fullStripeSize, offset%fullStripeSize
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

// locateStoredBlocks returns the stored offset and size of the blocks that cover r.
func (e Extent) locateStoredBlocks(r shardRange) (offset, size int) {
	offset = r.offset / blockSize * storedBlockSize
	end := min(divideRoundingUp(r.end(), blockSize)*blockSize, e.shardSize())
	return offset, computeStoredSize(end) - offset
}

// extractRange verifies the stored blocks that cover r and moves the bytes of r
// to the start of stored.
func extractRange(id disk.ExtentID, r shardRange, stored []byte) ([]byte, error) {
	output, remaining := stored[:0], stored
	for offset := r.offset / blockSize * blockSize; offset < r.end(); offset += blockSize {
		size := min(blockSize, len(remaining)-checksumSize)
		block := remaining[:size]
		if binary.LittleEndian.Uint64(remaining[size:]) != computeChecksum(id, r.index, offset, block) {
			return nil, fmt.Errorf("checksum mismatch at shardIndex=%d, offset=%d: %w", r.index, offset, disk.ErrCorrupt)
		}
		output = append(output, block[max(0, r.offset-offset):min(size, r.end()-offset)]...)
		remaining = remaining[size+checksumSize:]
	}
	return output, nil
}
