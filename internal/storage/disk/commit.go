package disk

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/scheduler"
)

const (
	// lazyCommitDelay bounds how long an entry waits for a Put whose fsync it can share.
	lazyCommitDelay = 500 * time.Millisecond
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
	s.waiters = append(s.waiters, waiter{s.log.getEnd(), func(err error) { result <- err }})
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
	store         *Store
	file          vfs.File
	lastPathCheck time.Time
	completed     []waiter
}

func (s *Store) runCommitter() {
	c := committer{store: s}
	defer c.closeFile()
	for {
		select {
		case <-s.device.stopped:
			return
		case <-s.commitSignal:
		}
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

func (s *Store) scheduleLazyCommitLocked() {
	if s.lazyTimer != nil {
		return
	}
	s.lazyTimer = time.AfterFunc(lazyCommitDelay, func() {
		s.mutex.Lock()
		s.lazyTimer = nil
		s.mutex.Unlock()
		notify(s.commitSignal)
	})
}

// commitGroup makes the oldest group durable and then runs its callbacks.
func (c *committer) commitGroup() error {
	s := c.store
	var oldest group
	err := s.device.runCritical("commit log", func() error {
		return s.device.runQueued(context.Background(), scheduler.Commit, func() error {
			// Sealing only now includes the entries that arrived while the commit was queued.
			oldest = s.sealOldestGroup()
			return c.writeGroup(&oldest)
		})
	})
	if err != nil {
		return err
	}

	s.mutex.Lock()
	s.log.groups = slices.Delete(s.log.groups, 0, 1)
	s.log.durableEnd = oldest.start + uint64(len(oldest.data))
	for _, pending := range s.waiters {
		if pending.position > s.log.durableEnd {
			break
		}
		c.completed = append(c.completed, pending)
	}
	s.waiters = slices.Delete(s.waiters, 0, len(c.completed))
	s.mutex.Unlock()

	buffer.Put(oldest.data)
	for _, completed := range c.completed {
		completed.done(nil)
	}
	c.completed = slices.Delete(c.completed, 0, len(c.completed))
	return nil
}

func (s *Store) sealOldestGroup() group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.groups[0].isSealed = true
	return s.log.groups[0]
}

func (c *committer) writeGroup(g *group) error {
	fs, path := c.store.device.fs, g.segment.path
	if g.start == g.segment.start {
		c.closeFile()
		var err error
		if c.file, err = fs.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := syncDirectory(fs, fs.PathDir(path)); err != nil {
			return err
		}
		c.store.handles.preload(path)
	}
	offset := int64(g.start - g.segment.start)
	if _, err := c.file.WriteAt(g.data, offset); err != nil {
		return err
	}
	if err := c.file.SyncData(); err != nil || time.Since(c.lastPathCheck) < pathCheckInterval {
		return err
	}
	c.lastPathCheck = time.Now()
	info, err := fs.Stat(path)
	if err != nil {
		return fmt.Errorf("directory was emptied or unmounted: %w", err)
	}
	if expected := offset + int64(len(g.data)); info.Size() != expected {
		return fmt.Errorf("segment path=%q has size=%d, expected %d: %w", path, info.Size(), expected, ErrDamaged)
	}
	return nil
}

func (c *committer) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // every acknowledged byte was synced
		c.file = nil
	}
}
