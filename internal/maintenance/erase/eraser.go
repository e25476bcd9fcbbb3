// Package erase removes the content of deleted and overwritten objects from a disk's files: within a
// time limit, and at once for `skerry heal compact`. docs/security.md states what that covers.
package erase

import (
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/maintenance/gc"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/pack"
	"skerry/internal/maintenance/repair"
)

// Eraser erases the deleted content of one disk.
type Eraser struct {
	*local.Disk
	repairer *repair.Repairer
	packer   *pack.Packer
	finder   *gc.Finder
	// limit is the time from a deletion to its erasure that the schedule must not exceed.
	limit     time.Duration
	startTime time.Time
	// deadSince is the earliest time at which a dirty segment got its first dead shard, as of the last RunLogStep, or nil.
	deadSince atomic.Pointer[time.Time]

	newJobs chan *job
	mutex   sync.Mutex // protects jobs
	jobs    map[string]*job
}

// New returns an Eraser for the disk of repairer, packer and finder.
func New(repairer *repair.Repairer, packer *pack.Packer, finder *gc.Finder, limit time.Duration) *Eraser {
	return &Eraser{
		Disk: finder.Disk, repairer: repairer, packer: packer, finder: finder, limit: limit, startTime: time.Now(),
		newJobs: make(chan *job, maxJobCount), jobs: map[string]*job{},
	}
}
