package wal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const (
	// lazyCommitDelay bounds how long an entry waits for a Put whose fsync it can share.
	lazyCommitDelay = 500 * time.Millisecond
	// rotatingLazyCommitDelay lets a write's mark and the cursors that follow it share one seek.
	rotatingLazyCommitDelay = 5 * time.Second
	// pathCheckInterval bounds how long writes to an unlinked segment or an unmounted disk are acknowledged.
	pathCheckInterval = 20 * time.Millisecond
)

// waiter is a callback that runs when the log is durable up to position.
type waiter struct {
	position uint64
	done     func(error)
}

// RequestCommit has all pending entries committed, starting after delay at the latest.
func (l *Log) RequestCommit(delay time.Duration) {
	if delay == 0 {
		l.commitSignal.Send()
		return
	}
	time.AfterFunc(delay, l.commitSignal.Send)
}

// Sync returns when every earlier mutation is durable.
func (l *Log) Sync(ctx context.Context) error { return l.SyncTo(ctx, math.MaxUint64) }

// SyncTo is Sync, unless the log is already durable up to position.
func (l *Log) SyncTo(ctx context.Context, position uint64) error {
	l.mutex.Lock()
	if err := l.device.GetError(); err != nil || min(position, l.state.getEnd()) <= l.state.durableEnd {
		l.mutex.Unlock()
		return err
	}
	result := make(chan error, 1)
	l.waiters = append(l.waiters, waiter{position: l.state.getEnd(), done: func(err error) { result <- err }})
	l.mutex.Unlock()
	l.commitSignal.Send()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// committer is the state of the commit goroutine.
type committer struct {
	log  *Log
	file vfs.File
	// isDirect is set if file bypasses the page cache.
	isDirect      bool
	lastPathCheck time.Time
	completed     []waiter
	lastDuration  time.Duration
	smallCommits  *rate.Limiter
}

func (l *Log) runCommitter() {
	c := committer{log: l, smallCommits: rate.NewLimiter(maxSmallCommitRate, maxSmallCommitBurst)}
	defer c.closeFile()
	for {
		select {
		case <-l.device.Stopped:
			return
		case <-l.commitSignal:
		}
		c.paceCommit()
		// Groups that are opened later either send another signal or wait for the lazy timer.
		l.mutex.Lock()
		groupCount := len(l.state.groups)
		l.mutex.Unlock()
		for range groupCount {
			if c.commitGroup() != nil {
				return
			}
		}
	}
}

func (l *Log) getLazyCommitDelay() time.Duration {
	if l.volume.IsRotating() {
		return rotatingLazyCommitDelay
	}
	return lazyCommitDelay
}

func (l *Log) scheduleLazyCommitLocked() {
	if l.lazyTimer == nil {
		l.lazyTimer = time.AfterFunc(l.getLazyCommitDelay(), l.commitLazyEntries)
	}
}

// commitLazyEntries requests a commit only if no other has covered the oldest entry in time.
func (l *Log) commitLazyEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lazyTimer = nil
	if len(l.state.groups) == 0 || l.device.GetError() != nil {
		return
	}
	// The request covers all groups. A sealed one can be lazy too, at the end of a segment.
	if remaining := l.getLazyCommitDelay() - time.Since(l.state.groups[0].openTime); remaining > 0 {
		l.lazyTimer = time.AfterFunc(remaining, l.commitLazyEntries)
	} else {
		l.commitSignal.Send()
	}
}

// commitGroup makes the oldest group durable and then runs its callbacks.
func (c *committer) commitGroup() error {
	l := c.log
	oldest := l.getOldestGroup()
	startsSegment := oldest.start == oldest.segment.Start
	if startsSegment {
		if err := c.openSegment(oldest.segment); err != nil {
			return err
		}
	}
	var duration time.Duration
	err := l.device.RunCritical("commit log", func() error {
		return l.device.RunQueuedForFile(context.Background(), oldest.segment.Path, scheduler.Commit, func() error {
			// In a call of its own, this would make the group wait for the disk twice.
			if startsSegment {
				if err := device.SyncDirectory(l.device.FS, l.volume.FindParentDirectory(oldest.segment.Path)); err != nil {
					return err
				}
			}
			// Sealing only now includes the entries that arrived while the commit was queued.
			oldest = l.sealOldestGroup()
			startTime := time.Now()
			err := c.writeGroup(&oldest)
			duration = time.Since(startTime)
			return err
		})
	})
	if err != nil {
		return err
	}
	c.lastDuration = duration
	if l.device.IsFileRotating(oldest.segment.Path) {
		l.device.Scheduler.CountCommitBytes(len(oldest.data))
	}
	c.completeGroup(&oldest, duration)
	buffer.Put(oldest.data)
	for _, completed := range c.completed {
		completed.done(nil)
	}
	c.completed = slices.Delete(c.completed, 0, len(c.completed))
	return nil
}

func (l *Log) getOldestGroup() group {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.groups[0]
}

func (l *Log) sealOldestGroup() group {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.state.groups[0].isSealed {
		l.sealGroupLocked()
	}
	return l.state.groups[0]
}

// completeGroup removes the oldest group, which is durable, and moves its waiters to c.completed.
func (c *committer) completeGroup(oldest *group, duration time.Duration) {
	l := c.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.groups = slices.Delete(l.state.groups, 0, 1)
	l.state.durableEnd = oldest.start + uint64(len(oldest.data))
	for _, pending := range l.waiters {
		if pending.position > l.state.durableEnd {
			break
		}
		c.completed = append(c.completed, pending)
	}
	l.waiters = slices.Delete(l.waiters, 0, len(c.completed))
	l.observeCommitLocked(len(oldest.data), duration)
}

// openSegment creates the file of next, from the spare file if next is pre-written.
func (c *committer) openSegment(next Segment) error {
	l := c.log
	fs := l.device.FS
	if next.isPrewritten() {
		err := l.device.RunCritical("rename spare file", func() error { return fs.Rename(l.volume.ResolvePath(spareFile), next.Path) })
		if err != nil {
			return err
		}
		l.mutex.Lock()
		l.state.spare.state = spareAbsent
		l.mutex.Unlock()
	}
	return l.device.RunCritical("open segment", func() (err error) {
		c.closeFile()
		// A direct write needs a fifth less CPU time. Where a miss costs a seek, cached entries are worth more.
		c.isDirect = next.isPrewritten() && !l.device.IsFileRotating(next.Path)
		switch {
		case c.isDirect:
			c.file, err = fs.OpenReadWrite(next.Path, vfs.WriteCategoryUnspecified, pagecache.Direct)
		case next.isPrewritten():
			c.file, err = fs.OpenReadWrite(next.Path, vfs.WriteCategoryUnspecified)
		default:
			c.file, err = fs.Create(next.Path, vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			return err
		}
		l.device.Handles.Preload(next.Path)
		return nil
	})
}

func (c *committer) writeGroup(g *group) error {
	offset := int64(g.start - g.segment.Start)
	if err := c.writeAt(g.data, offset); err != nil {
		return err
	}
	if err := c.file.SyncData(); err != nil || time.Since(c.lastPathCheck) < pathCheckInterval {
		return err
	}
	c.lastPathCheck = time.Now()
	if err := c.log.volume.CheckMounts(); err != nil {
		return err
	}
	info, err := c.log.device.FS.Stat(g.segment.Path)
	if err != nil {
		return fmt.Errorf("directory was emptied or unmounted: %w", err)
	}
	if expected := offset + int64(len(g.data)); info.Size() != max(expected, g.segment.fileSize) {
		return fmt.Errorf("segment path=%q has size=%d after a write up to offset=%d: %w", g.segment.Path, info.Size(), expected, device.ErrDamaged)
	}
	return nil
}

func (c *committer) writeAt(data []byte, offset int64) error {
	if c.isDirect {
		return pagecache.WriteDirect(c.file, data, offset)
	}
	_, err := c.file.WriteAt(data, offset)
	return err
}

func (c *committer) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // every acknowledged byte was synced
		c.file = nil
	}
}
