package extent

import (
	"cmp"
	"fmt"

	"skerry/internal/base/erasure"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
)

const (
	// DefaultUnitSize makes a part of 8 MiB one stripe. An unaligned 64 KiB range then touches
	// 1.09 disks on average. See journal/extent-containers.md.
	DefaultUnitSize  = 16 * BlockSize
	version1UnitSize = 8 * BlockSize
	// MaxUnitSize bounds the shards of a pack. A unit above 4 MiB needs format.Version5.
	MaxUnitSize = 256 * BlockSize
)

// CountRequiredShards returns how many shards of e must be durable for it to
// survive the loss of any ParityCount disks.
func CountRequiredShards(geometry topology.Geometry, e Extent) int {
	if e.Members != 0 {
		return e.DataShards + geometry.ParityCount
	}
	return max(geometry.WriteQuorum(), e.DataShards+geometry.ParityCount)
}

// HasExtraParity reports whether e takes more space than the widest code of its set would.
func (e Extent) HasExtraParity(geometry topology.Geometry) bool {
	return e.GetMembers(geometry.DiskCount).Count()*geometry.WriteQuorum() > geometry.DiskCount*e.DataShards
}

// DivideRoundingUp returns the ceiling of dividend/divisor.
func DivideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// ShardSize returns the size of each shard. It excludes checksums, like every size and offset not named "stored".
func (e Extent) ShardSize() int { return DivideRoundingUp(int(e.Size), e.DataShards) }

// GetUnitSize returns the size of each unit of a full stripe.
func (e Extent) GetUnitSize() int { return cmp.Or(e.UnitSize, version1UnitSize) }

// HasShardAt reports whether the disk at position stores a shard of e instead of a placeholder.
func (e Extent) HasShardAt(position int) bool { return e.Members == 0 || e.Members.Has(position) }

// GetMembers returns the disks that store a shard.
func (e Extent) GetMembers(diskCount int) diskset.Mask {
	return cmp.Or(e.Members, diskset.Mask(1<<diskCount-1))
}

// FindPosition returns the disk of a shard. The shards follow each other on the members, starting
// at Rotation and wrapping around.
func (e Extent) FindPosition(shardIndex, diskCount int) int {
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

// FindShardIndex is the inverse of FindPosition for a member.
func (e Extent) FindShardIndex(position, diskCount int) (shardIndex int) {
	for earlier := e.Rotation % diskCount; earlier != position; earlier = (earlier + 1) % diskCount {
		if e.HasShardAt(earlier) {
			shardIndex++
		}
	}
	return shardIndex
}

// FitsGeometry reports whether all shards of e have a disk.
func (e Extent) FitsGeometry(diskCount int) bool {
	return e.DataShards <= diskCount && int(e.Members) < 1<<diskCount
}

// ShardRange is a range of bytes of the shard at Index.
type ShardRange struct{ Index, Offset, Length int }

// End returns the offset after the last byte of r.
func (r ShardRange) End() int { return r.Offset + r.Length }

// Covers reports whether r includes the offsets of other, whatever its index.
func (r ShardRange) Covers(other ShardRange) bool {
	return r.Offset <= other.Offset && r.End() >= other.End()
}

// LocateBytes returns the longest range of a data shard that starts with the
// extent's byte at offset. The last stripe is divided evenly among the shards.
func (e Extent) LocateBytes(offset int) ShardRange {
	unitSize := e.GetUnitSize()
	fullStripeSize := e.DataShards * unitSize
	stripeIndex := offset / fullStripeSize
	offsetInStripe := offset % fullStripeSize
	stripeSize := min(fullStripeSize, int(e.Size)-stripeIndex*fullStripeSize)
	stripeUnitSize := DivideRoundingUp(stripeSize, e.DataShards)
	offsetInUnit := offsetInStripe % stripeUnitSize
	return ShardRange{
		Index:  offsetInStripe / stripeUnitSize,
		Offset: stripeIndex*unitSize + offsetInUnit,
		Length: min(stripeUnitSize-offsetInUnit, stripeSize-offsetInStripe),
	}
}

// Codecs has the erasure code of each shard count in a set.
type Codecs struct{ byShardCount []*erasure.Codec }

// NewCodecs returns the Codecs of a set of diskCount disks.
func NewCodecs(diskCount int) Codecs {
	codecs := Codecs{byShardCount: make([]*erasure.Codec, diskCount+1)}
	for shardCount := 1; shardCount <= diskCount; shardCount++ {
		codecs.byShardCount[shardCount] = erasure.NewCodec(shardCount)
	}
	return codecs
}

// Get returns the code of e.
func (c Codecs) Get(e Extent) *erasure.Codec {
	diskCount := len(c.byShardCount) - 1
	return c.byShardCount[e.GetMembers(diskCount).Count()]
}

// ComputeEncodedSize returns the size of all shards of a stripe of size bytes.
func (e Extent) ComputeEncodedSize(size, diskCount int) int {
	return e.GetMembers(diskCount).Count() * erasure.ShardSize(size, e.DataShards)
}
