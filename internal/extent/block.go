package extent

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/disk"
)

const (
	// BlockSize is the number of shard bytes under one checksum.
	BlockSize = 64 << 10
	// StoredBlockSize includes the checksum.
	StoredBlockSize = BlockSize + checksumSize
	checksumSize    = 8
)

// ComputeStoredSize returns the size of size shard bytes with their checksums.
func ComputeStoredSize(size int) int { return size + checksumSize*DivideRoundingUp(size, BlockSize) }

// StoredShardSize returns the size of each shard with its checksums.
func (e Extent) StoredShardSize() int64 { return int64(ComputeStoredSize(e.ShardSize())) }

// CheckStoredSize fails with disk.ErrCorrupt unless the disk at position should store storedSize bytes.
func (e Extent) CheckStoredSize(position int, storedSize int64) error {
	var expected int64
	if e.HasShardAt(position) {
		expected = e.StoredShardSize()
	}
	if storedSize != expected {
		return fmt.Errorf("%v: storedSize=%d, expected %d: %w", e, storedSize, expected, disk.ErrCorrupt)
	}
	return nil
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

// AppendStoredParts appends the stored form of data to parts without copying it:
// each block, then its checksum. offset is a multiple of BlockSize.
func AppendStoredParts(parts [][]byte, id disk.ExtentID, shardIndex, offset int, data []byte) [][]byte {
	checksums := make([]byte, checksumSize*DivideRoundingUp(len(data), BlockSize))
	for start := 0; start < len(data); start += BlockSize {
		block := data[start:min(start+BlockSize, len(data))]
		binary.LittleEndian.PutUint64(checksums, computeChecksum(id, shardIndex, offset+start, block))
		parts = append(parts, block, checksums[:checksumSize])
		checksums = checksums[checksumSize:]
	}
	return parts
}

// CopyToStoredForm returns the parts of AppendStoredParts in one buffer from buffer.Get.
func CopyToStoredForm(id disk.ExtentID, shardIndex, offset int, data []byte) []byte {
	stored := buffer.Get(ComputeStoredSize(len(data)))[:0]
	for _, part := range AppendStoredParts(nil, id, shardIndex, offset, data) {
		stored = append(stored, part...)
	}
	return stored
}

// LocateStoredBlocks returns the stored offset and size of the blocks that cover r.
func (e Extent) LocateStoredBlocks(r ShardRange) (offset, size int) {
	offset = r.Offset / BlockSize * StoredBlockSize
	end := min(DivideRoundingUp(r.End(), BlockSize)*BlockSize, e.ShardSize())
	return offset, ComputeStoredSize(end) - offset
}

// IsBlockValid verifies a block that is followed by its checksum.
func IsBlockValid(id disk.ExtentID, shardIndex, offset int, storedBlock []byte) bool {
	size := len(storedBlock) - checksumSize
	return size > 0 && binary.LittleEndian.Uint64(storedBlock[size:]) == computeChecksum(id, shardIndex, offset, storedBlock[:size])
}

// AppendVerifiedRange verifies the stored blocks that cover r, and appends the bytes of r to output.
// stored may be in the spare capacity of output.
func AppendVerifiedRange(output []byte, id disk.ExtentID, r ShardRange, stored []byte) ([]byte, error) {
	extended := output
	offset := r.Offset / BlockSize * BlockSize
	for storedBlock := range slices.Chunk(stored, StoredBlockSize) {
		if !IsBlockValid(id, r.Index, offset, storedBlock) {
			return output, fmt.Errorf("checksum mismatch at shardIndex=%d, offset=%d: %w", r.Index, offset, disk.ErrCorrupt)
		}
		extended = append(extended, storedBlock[max(0, r.Offset-offset):min(BlockSize, r.End()-offset)]...)
		offset += BlockSize
	}
	return extended, nil
}
