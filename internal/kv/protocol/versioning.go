package protocol

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
)

// VersioningMode says what a write does with the version that it replaces. The values are part of the stored format.
type VersioningMode uint8

const (
	// VersioningOff discards it.
	VersioningOff VersioningMode = iota
	// VersioningPreparing discards it too, but permits no speculative or blind write. Those would drop a versioned
	// head without reading it, so a bucket has this mode in every set before it has a later one in any.
	VersioningPreparing
	// VersioningEnabled keeps it.
	VersioningEnabled
	// VersioningSuspended keeps it unless it is the null version, and writes a null version.
	VersioningSuspended
)

// Versioning is the mode of a bucket at one epoch of its record. The zero value is what a gateway assumes until a write is refused.
type Versioning struct {
	Mode  VersioningMode
	Epoch uint64
	// Lock changes only with Epoch. Disks compare epochs alone, so Append omits it.
	Lock ObjectLock
}

// KeepsVersions reports whether a write under v needs a versioned head.
func (v Versioning) KeepsVersions() bool { return v.Mode >= VersioningEnabled }

// IsOutdatedBy reports whether a write that was made under v must be refused by whoever knows other.
//
// A change of the mode ends once ComputeVersioningQuorum disks of every set have it. A write that begins later and
// was made under an earlier state is then neither acknowledged nor chosen by a recovery.
func (v Versioning) IsOutdatedBy(other Versioning) bool {
	return v.Epoch < other.Epoch && (v.Mode != VersioningOff || other.Mode != VersioningOff)
}

// ComputeVersioningQuorum returns the number of disks that must refuse a write, so that more than m of
// every lock quorum lack it. That is W, unless the parity exceeds a quarter of the set.
func ComputeVersioningQuorum(geometry topology.Geometry) int {
	return max(geometry.WriteQuorum(), geometry.DiskCount-geometry.LockQuorum()+geometry.ParityCount+1)
}

// SelectNewer returns whichever of v and other has the higher epoch.
func (v Versioning) SelectNewer(other Versioning) Versioning {
	if other.Epoch > v.Epoch {
		return other
	}
	return v
}

// Append appends the encoding of v to b.
func (v Versioning) Append(b []byte) []byte {
	return wire.AppendUvarint(append(b, byte(v.Mode)), v.Epoch)
}

// ReadVersioning decodes a value written by Versioning.Append.
func ReadVersioning(d *wire.Decoder) Versioning {
	return Versioning{Mode: VersioningMode(d.Int(int(VersioningSuspended))), Epoch: d.Uvarint()}
}
