package format

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// Gate holds the cluster's active format version on one server. Code that encodes a value for
// other servers' disks asks the Gate; code that encodes for one disk alone asks that disk.
//
// Once any server's Gate returns a version, every disk in service in the cluster has at least that
// format version. The Gates of other servers may still return the previous one for a moment, so a
// reader accepts every encoding regardless of its own Gate. A Gate is safe for concurrent use.
type Gate struct{ version atomic.Uint32 }

// NewGate returns a Gate at version.
func NewGate(version Version) *Gate {
	gate := &Gate{}
	gate.Raise(version)
	return gate
}

// Version returns the active version. It never decreases, and costs one atomic load.
func (g *Gate) Version() Version { return Version(g.version.Load()) }

// Raise activates version, unless a higher one is active.
func (g *Gate) Raise(version Version) {
	if err := version.CheckSupported(); err != nil {
		panic(fmt.Sprintf("raise gate: %v", err))
	}
	for {
		current := g.version.Load()
		if current >= uint32(version) || g.version.CompareAndSwap(current, uint32(version)) {
			return
		}
	}
}

// ErrNotFinalized means that a feature needs a later format version than the cluster's.
var ErrNotFinalized = errors.New("run `skerry upgrade finalize` first")

// Require returns ErrNotFinalized unless version, which feature needs, is active.
func (g *Gate) Require(version Version, feature string) error {
	if active := g.Version(); active < version {
		return fmt.Errorf("%s needs format version %d, and the cluster has %d: %w", feature, version, active, ErrNotFinalized)
	}
	return nil
}
