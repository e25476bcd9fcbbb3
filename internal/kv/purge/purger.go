// Package purge removes records from all disks of a set, in such a way that no old copy can restore them.
// A purge removes committed tombstones. A drop removes the records of slots that have moved to another set.
package purge

import (
	"context"
	"sync/atomic"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

// Pacer limits the cost of the scans of purges and drops.
type Pacer interface {
	// RunStep calls work, and then pauses in proportion to its cost.
	RunStep(ctx context.Context, work func())
}

// Purger removes records for one incarnation of a disk. Its methods require a voting disk,
// except for DropBeforeAdopting, which requires one that has joined.
type Purger struct {
	voter  *voter.Voter
	set    *quorum.Set
	store  *disk.Store
	layout *topology.Tracker
	pacer  Pacer

	droppedLayout atomic.Pointer[topology.Topology] // of the latest complete drop
}

// NewPurger returns the Purger of the disk of v.
func NewPurger(v *voter.Voter, layout *topology.Tracker, pacer Pacer) *Purger {
	return &Purger{voter: v, set: v.Set(), store: v.Store(), layout: layout, pacer: pacer}
}

// ListHandlers returns the methods that a Purger serves. A handler either returns an error or is responsible for the reply.
func ListHandlers() map[rpc.Method]func(*Purger, voter.Call, []byte) error {
	return map[rpc.Method]func(*Purger, voter.Call, []byte) error{
		rpc.PreparePurge:  (*Purger).handlePreparePurge,
		rpc.CompletePurge: (*Purger).handleCompletePurge,
	}
}
