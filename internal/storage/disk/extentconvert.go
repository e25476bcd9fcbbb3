package disk

import (
	"context"
	"errors"
	"io"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/scheduler"
)

const (
	// conversionCursorState holds the owner at which the conversion continues after a restart.
	conversionCursorState = "extents/conversion-cursor"
	// conversionCompleteState exists once no shard and no file of format version 1 remains. Open
	// deletes it after log damage, so the directories are then searched for orphans again.
	conversionCompleteState = "extents/converted"

	conversionPollInterval = time.Second
	// conversionRetryDelay gives the sweep time to repair an unreadable shard, which converts it.
	conversionRetryDelay = 10 * time.Minute
	// conversionPageSize is the number of shards that one scan of the index returns.
	conversionPageSize = 256
	// conversionPauseFactor limits the conversion to a fifth of the time of a disk that serves clients.
	conversionPauseFactor = 4
)

func (s *Store) isConversionComplete() bool { return s.State(conversionCompleteState) != nil }

// converter copies the shards of format version 1 to containers or to new log entries. A copy
// replaces its source like a repair does, so a crash at any point leaves one of the two in effect,
// and the other to removeOrphanedFiles or the reclaimer.
type converter struct {
	store *Store
	// batch holds small shards that will share a flush.
	batch     []WholeShard
	batchSize int
	// workStart is when the converter last paused.
	workStart time.Time
	// foundCount and unreadableCount describe the shards of format version 1 in the current pass.
	foundCount, unreadableCount int
}

// runConverter frees orphaned files, waits for format version 2, and converts all shards.
func (s *Store) runConverter() {
	if s.isConversionComplete() || !s.retryWhileOnline("remove orphaned extent files", s.removeOrphanedFiles) {
		return
	}
	for s.FormatVersion() == format.Version1 || s.containers.version1WriterCount.Load() > 0 {
		if !s.sleepWhileOnline(conversionPollInterval) {
			return
		}
	}
	s.retryWhileOnline("convert extent files", s.convertShards)
}

func (s *Store) retryWhileOnline(description string, work func() error) (succeeded bool) {
	backoff := clock.Backoff{Min: conversionPollInterval, Max: conversionRetryDelay}
	for {
		err := work()
		if err == nil {
			return true
		}
		if !s.sleepWhileOnline(backoff.NextDelay()) {
			return false
		}
		s.options.Logger.Warn("retrying background work", "work", description, "error", err)
	}
}

// convertShards ends with a whole pass that finds nothing to convert.
func (s *Store) convertShards() error {
	for {
		c := &converter{store: s, workStart: time.Now()}
		start := string(s.State(conversionCursorState))
		if err := c.convertFrom(start); err != nil {
			return err
		}
		if start == "" && c.foundCount == 0 {
			return s.completeConversion()
		}
		s.options.Logger.Info("finished a pass of the shard conversion", "shardCount", c.foundCount, "unreadableCount", c.unreadableCount)
		if c.unreadableCount > 0 && !s.sleepWhileOnline(conversionRetryDelay) {
			return s.Err()
		}
	}
}

// completeConversion makes the deletion of the files durable, because no later start looks for them.
func (s *Store) completeConversion() error {
	for index := range extentDirectoryCount {
		if err := device.SyncDirectory(s.device.MaintenanceFS, s.resolvePath(formatExtentDirectory(index))); err != nil {
			return err
		}
	}
	return s.SetState(conversionCompleteState, []byte{1})
}

// convertFrom proceeds in the order of owners, so the parts of an upload become adjacent.
func (c *converter) convertFrom(cursor string) error {
	for {
		ids, next, err := c.listPage(cursor)
		if err != nil {
			return err
		}
		previousFoundCount := c.foundCount
		for _, id := range ids {
			if err := c.convertShard(id); err != nil {
				return err
			}
		}
		if err := c.flushBatch(); err != nil {
			return err
		}
		endsResumedPass := next == "" && len(c.store.State(conversionCursorState)) > 0
		if c.foundCount > previousFoundCount || endsResumedPass {
			if err := c.store.SetState(conversionCursorState, []byte(next)); err != nil {
				return err
			}
		}
		if next == "" {
			return nil
		}
		cursor = next
	}
}

// listPage returns whole owners, so that an owner suffices as the cursor.
func (c *converter) listPage(cursor string) (ids []ExtentID, next string, err error) {
	lastOwner := cursor
	err = c.store.ScanExtentOwners(cursor, func(owner string, id ExtentID) bool {
		if len(ids) >= conversionPageSize && owner != lastOwner {
			next = owner
			return false
		}
		lastOwner = owner
		ids = append(ids, id)
		return true
	})
	return ids, next, err
}

func (c *converter) convertShard(id ExtentID) error {
	source, err := c.store.getExtent(id)
	if err != nil || source.placement != placedByVersion1 {
		return ignoreNotFound(err)
	}
	c.foundCount++
	shard := NewShard{ID: id, Owner: source.Owner, source: &source}
	if source.Size <= scheduler.MaxTransferSize {
		err = c.addToBatch(shard)
	} else {
		err = c.copyLargeShard(shard)
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) || errors.Is(err, io.EOF) {
		c.unreadableCount++
		return nil
	}
	return err
}

func (c *converter) addToBatch(shard NewShard) error {
	data := make([]byte, shard.source.Size)
	if c.batchSize+len(data) > scheduler.MaxTransferSize {
		if err := c.flushBatch(); err != nil {
			return err
		}
	}
	if _, err := c.store.ReadExtent(context.Background(), shard.ID, data, 0, Maintenance); err != nil {
		return err
	}
	c.batch = append(c.batch, WholeShard{NewShard: shard, Data: data})
	c.batchSize += len(data)
	return nil
}

func (c *converter) flushBatch() error {
	err := c.store.PutExtents(Maintenance, c.batch...)
	c.batch = nil
	c.batchSize = 0
	return errors.Join(err, c.pause())
}

func (c *converter) copyLargeShard(shard NewShard) error {
	size := shard.source.Size
	writer, err := c.store.CreateExtent(shard, size, Maintenance)
	if err != nil {
		return err
	}
	defer writer.Abort()
	data := make([]byte, scheduler.MaxTransferSize)
	for offset := int64(0); offset < size; offset += int64(len(data)) {
		chunk := data[:min(int64(len(data)), size-offset)]
		if _, err := c.store.ReadExtent(context.Background(), shard.ID, chunk, offset, Maintenance); err != nil {
			return err
		}
		if _, err := writer.WriteAt(chunk, offset); err != nil {
			return err
		}
		if err := c.pause(); err != nil {
			return err
		}
	}
	return writer.Commit()
}

// pause leaves the disk to clients: half of the time, and more if they are waiting for seeks.
func (c *converter) pause() error {
	duration := time.Since(c.workStart)
	if c.store.isServingClients() {
		duration *= conversionPauseFactor
	}
	c.store.sleepWhileOnline(duration)
	c.workStart = time.Now()
	return c.store.Err()
}
