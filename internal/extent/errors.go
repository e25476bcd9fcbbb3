package extent

import (
	"errors"

	"skerry/internal/storage/disk"
)

var (
	// ErrUnavailable reports that too few disks stored or returned a shard. The
	// error also wraps each disk's failure, such as disk.ErrFull.
	ErrUnavailable = errors.New("too few extent shards are available")
	// ErrNotDurable reports that a confirmation found too few shards of an extent and
	// could not repair them. Re-encoding produces extents that can be confirmed.
	ErrNotDurable = errors.New("extent is durable on too few disks")
	// ErrQuarantined accompanies ErrNotDurable when garbage collection has quarantined shards.
	ErrQuarantined = errors.New("extent is quarantined by garbage collection")
)

// IsDamage reports whether err means that a shard is missing or corrupt.
func IsDamage(err error) bool {
	return errors.Is(err, disk.ErrNotFound) || errors.Is(err, disk.ErrCorrupt)
}
