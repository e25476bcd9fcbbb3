// Package modeldisk gives an in-memory filesystem the service times of hard disks, for tests in virtual time.
//
// As in test/harddisk, the page cache keeps only the index: every other read goes to the drive.
// A write is free until its file is synced.
package modeldisk

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/testutil/drivemodel"
)

// Disk is one drive and its page cache. It is safe for concurrent use.
type Disk struct {
	model     drivemodel.Model
	isInstant atomic.Bool

	mutex    sync.Mutex
	commands []*drivemodel.Command // waiting, in arrival order
	// completions has a channel for each of commands, which is closed when the drive has served it.
	completions []chan struct{}
	isServing   bool
	inodes      map[string]*inode // by path
}

// New returns a disk with the "datasheet" drive of package drivemodel.
func New() *Disk { return NewWithDrive("datasheet") }

// NewWithDrive returns a disk with one of drivemodel.Drives.
func NewWithDrive(name string) *Disk {
	return &Disk{model: drivemodel.Model{Drive: drivemodel.Drives[name]}, inodes: map[string]*inode{}}
}

// SetInstant makes all I/O free, for example while a test loads its data, or restores the service times.
func (d *Disk) SetInstant(isInstant bool) { d.isInstant.Store(isInstant) }

// GetCounters returns the totals of the drive.
func (d *Disk) GetCounters() drivemodel.Counters { return d.model.GetCounters() }

// DropPageCache has the effect of a reboot on the page cache.
func (d *Disk) DropPageCache() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, file := range d.inodes {
		clear(file.cachedPages)
	}
}

// ReclaimIdlePages evicts the pages that were not loaded or marked as used since its previous call, as proactive reclaim does.
func (d *Disk) ReclaimIdlePages() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, file := range d.inodes {
		maps.DeleteFunc(file.cachedPages, func(_ int64, isUsed bool) bool { return !isUsed })
		for page := range file.cachedPages {
			file.cachedPages[page] = false
		}
	}
}

// ReadRange returns when the drive has read access.
func (d *Disk) ReadRange(access drivemodel.Range) {
	d.executeCommand(d.model.AcceptRead(time.Now(), access))
}

// SyncRanges returns when the drive has written and flushed dirtyRanges.
func (d *Disk) SyncRanges(dirtyRanges ...drivemodel.Range) {
	for _, dirty := range dirtyRanges {
		d.executeCommand(d.model.AcceptWrite(time.Now(), dirty, dirty.End-dirty.Start))
	}
	d.executeCommand(d.model.AcceptFlush(time.Now()))
}

// executeCommand returns when the drive has served command, which may be nil.
func (d *Disk) executeCommand(command *drivemodel.Command) {
	if command != nil && !d.isInstant.Load() {
		<-d.enqueueCommand(command)
	}
}

func (d *Disk) enqueueCommand(command *drivemodel.Command) <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	completion := make(chan struct{})
	d.commands = append(d.commands, command)
	d.completions = append(d.completions, completion)
	if !d.isServing {
		d.serveNextLocked()
	}
	return completion
}

func (d *Disk) serveNextLocked() {
	d.isServing = len(d.commands) > 0
	if !d.isServing {
		return
	}
	index, completionTime := d.model.ServeNext(d.commands[:min(len(d.commands), d.model.QueueDepth)])
	completion := d.completions[index]
	d.commands = slices.Delete(d.commands, index, index+1)
	d.completions = slices.Delete(d.completions, index, index+1)
	time.AfterFunc(time.Until(completionTime), func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		close(completion)
		d.serveNextLocked()
	})
}
