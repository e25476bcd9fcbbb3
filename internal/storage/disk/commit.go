package disk

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	// pathCheckInterval bounds how long writes to an unlinked segment are acknowledged.
	pathCheckInterval = 20 * time.Millisecond
)

// waiter is a callback that runs when the log is durable up to position.
type waiter struct {
	position uint64
	done     func(error)
}

// notify wakes the receiver of signal, whose capacity is 1.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Sync returns when every earlier mutation is durable.
func (s *Store) Sync(ctx context.Context) error { return s.syncTo(ctx, math.MaxUint64) }

// syncTo is Sync, unless the log is already durable up to position.
func (s *Store) syncTo(ctx context.Context, position uint64) error {
	s.mutex.Lock()
	if err := s.Err(); err != nil || min(position, s.log.getEnd()) <= s.log.durableEnd {
		s.mutex.Unlock()
		return err
	}
	result := make(chan error, 1)
	s.waiters = append(s.waiters, waiter{position: s.log.getEnd(), done: func(err error) { result <- err }})
	s.mutex.Unlock()
	notify(s.commitSignal)
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// committer is the state of the commit goroutine.
type committer struct {
	store *Store
	file  vfs.File
	// isDirect is set if file bypasses the page cache.
	isDirect      bool
	lastPathCheck time.Time
	completed     []waiter
	lastDuration  time.Duration
}

func (s *Store) runCommitter() {
	c := committer{store: s}
	defer c.closeFile()
	for {
		select {
		case <-s.device.Stopped:
			return
		case <-s.commitSignal:
		}
		s.waitForCommitInterval(c.lastDuration)
		// Groups that are opened later either send another signal or wait for the lazy timer.
		s.mutex.Lock()
		groupCount := len(s.log.groups)
		s.mutex.Unlock()
		for range groupCount {
			if c.commitGroup() != nil {
				return
			}
		}
	}
}

func (s *Store) getLazyCommitDelay() time.Duration {
	if s.IsRotating() {
		return rotatingLazyCommitDelay
	}
	return lazyCommitDelay
}

func (s *Store) scheduleLazyCommitLocked() {
	if s.lazyTimer == nil {
		s.lazyTimer = time.AfterFunc(s.getLazyCommitDelay(), s.commitLazyEntries)
	}
}

// commitLazyEntries requests a commit only if no other has covered the oldest entry in time.
func (s *Store) commitLazyEntries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lazyTimer = nil
	if len(s.log.groups) == 0 || s.Err() != nil {
		return
	}
	// The request covers all groups. A sealed one can be lazy too, at the end of a segment.
	if remaining := s.getLazyCommitDelay() - time.Since(s.log.groups[0].openTime); remaining > 0 {
		s.lazyTimer = time.AfterFunc(remaining, s.commitLazyEntries)
	} else {
		notify(s.commitSignal)
	}
}

// commitGroup makes the oldest group durable and then runs its callbacks.
func (c *committer) commitGroup() error {
	s := c.store
	oldest := s.getOldestGroup()
	if oldest.start == oldest.segment.Start {
		if err := c.openSegment(oldest.segment); err != nil {
			return err
		}
	}
	var duration time.Duration
	err := s.device.RunCritical("commit log", func() error {
		return s.device.RunQueuedForFile(context.Background(), oldest.segment.path, scheduler.Commit, func() error {
			// Sealing only now includes the entries that arrived while the commit was queued.
			oldest = s.sealOldestGroup()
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
	c.completeGroup(&oldest, duration)
	buffer.Put(oldest.data)
	for _, completed := range c.completed {
		completed.done(nil)
	}
	c.completed = slices.Delete(c.completed, 0, len(c.completed))
	return nil
}

func (s *Store) getOldestGroup() group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.groups[0]
}

func (s *Store) sealOldestGroup() group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.log.groups[0].isSealed {
		s.sealGroupLocked()
	}
	return s.log.groups[0]
}

// completeGroup removes the oldest group, which is durable, and moves its waiters to c.completed.
func (c *committer) completeGroup(oldest *group, duration time.Duration) {
	s := c.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.groups = slices.Delete(s.log.groups, 0, 1)
	s.log.durableEnd = oldest.start + uint64(len(oldest.data))
	for _, pending := range s.waiters {
		if pending.position > s.log.durableEnd {
			break
		}
		c.completed = append(c.completed, pending)
	}
	s.waiters = slices.Delete(s.waiters, 0, len(c.completed))
	s.observeCommitLocked(len(oldest.data), duration)
}

// openSegment durably creates the file of next, from the spare file if next is pre-written.
func (c *committer) openSegment(next segment) error {
	s := c.store
	fs := s.device.FS
	if next.isPrewritten() {
		err := s.device.RunCritical("rename spare file", func() error { return fs.Rename(s.resolvePath(spareFile), next.path) })
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.log.spare.state = spareAbsent
		s.mutex.Unlock()
	}
	return s.device.RunCritical("open segment", func() (err error) {
		c.closeFile()
		// A direct write needs a fifth less CPU time. Where a miss costs a seek, cached entries are worth more.
		c.isDirect = next.isPrewritten() && !s.device.IsFileRotating(next.path)
		switch {
		case c.isDirect:
			c.file, err = fs.OpenReadWrite(next.path, vfs.WriteCategoryUnspecified, pagecache.Direct)
		case next.isPrewritten():
			c.file, err = fs.OpenReadWrite(next.path, vfs.WriteCategoryUnspecified)
		default:
			c.file, err = fs.Create(next.path, vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			return err
		}
		s.device.Handles.Preload(next.path)
		return s.device.RunQueuedForFile(context.Background(), next.path, scheduler.Commit, func() error {
			return device.SyncDirectory(fs, fs.PathDir(s.flash.Resolve(next.path)))
		})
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
	info, err := c.store.device.FS.Stat(g.segment.path)
	if err != nil {
		return fmt.Errorf("directory was emptied or unmounted: %w", err)
	}
	if expected := offset + int64(len(g.data)); info.Size() != max(expected, g.segment.fileSize) {
		return fmt.Errorf("segment path=%q has size=%d after a write up to offset=%d: %w", g.segment.path, info.Size(), expected, ErrDamaged)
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
