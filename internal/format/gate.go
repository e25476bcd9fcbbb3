package format

import (
	"fmt"
	"sync/atomic"
)

// Gate holds the cluster's active format version on one server. Code that encodes a value for
// other servers' disks asks the Gate; code that encodes for one disk alone asks that disk.
//
// Once any server's Gate returns a version, every disk in service in the cluster has at least that
// format version. The Gates of other servers may still return the previous one for a moment, so a
// reader accepts every encoding regardless of its own Gate. A Gate is safe for concurrent use.
type Gate struct {
	version atomic.Uint32
}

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
