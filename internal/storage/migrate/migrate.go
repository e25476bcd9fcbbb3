// Package migrate converts the data of an open disk from earlier format versions in the background.
package migrate

import (
	"context"
	"errors"
	"io"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
)

const (
	// conversionCursorState holds the parent at which the conversion continues after a restart.
	conversionCursorState = "extents/conversion-cursor"

	minRetryDelay = time.Second
	// conversionRetryDelay gives the sweep time to repair an unreadable shard, which converts it.
	conversionRetryDelay = 10 * time.Minute
	// conversionPageSize is the number of shards that one scan of the index returns.
	conversionPageSize = 256
	// conversionPauseFactor limits the conversion to a fifth of the time of a disk that serves clients.
	conversionPauseFactor = 4
)

// Converter copies the shards of format version 1 to containers or to new log entries. A copy
// replaces its source like a repair does, so a crash at any point leaves one of the two in effect,
// and the other to RemoveOrphanedFiles or the reclaimer.
type Converter struct {
	volume     *volume.Volume
	tables     tablestore.Tables
	shards     *shardstore.Store
	conversion shardstore.Conversion
}

// NewConverter does no I/O.
func NewConverter(v *volume.Volume, tables tablestore.Tables, shards *shardstore.Store) *Converter {
	return &Converter{volume: v, tables: tables, shards: shards, conversion: shardstore.NewConversion(shards)}
}

// pass is one traversal of the extents.
type pass struct {
	*Converter
	// batch holds small shards that will share a flush.
	batch     []shardstore.WholeShard
	batchSize int
	// workStart is when the converter last paused.
	workStart time.Time
	// foundCount and unreadableCount describe the shards of format version 1 in the current pass.
	foundCount, unreadableCount int
}

// Run frees orphaned files and converts all shards.
func (c *Converter) Run() {
	if c.conversion.IsComplete() || !c.retryWhileOnline("remove orphaned extent files", c.conversion.RemoveOrphanedFiles) {
		return
	}
	c.retryWhileOnline("convert extent files", c.convertShards)
}

func (c *Converter) retryWhileOnline(description string, work func() error) (succeeded bool) {
	backoff := clock.Backoff{Min: minRetryDelay, Max: conversionRetryDelay}
	for {
		err := work()
		if err == nil {
			return true
		}
		if !c.volume.Device.SleepWhileOnline(backoff.NextDelay()) {
			return false
		}
		c.volume.Logger.Warn("retrying background work", "work", description, "error", err)
	}
}

// convertShards ends with a whole pass that finds nothing to convert.
func (c *Converter) convertShards() error {
	for {
		p := &pass{Converter: c, workStart: time.Now()}
		start := string(c.tables.GetState(conversionCursorState))
		if err := p.convertFrom(start); err != nil {
			return err
		}
		if start == "" && p.foundCount == 0 {
			return c.conversion.Complete()
		}
		c.volume.Logger.Info("finished a pass of the shard conversion", "shardCount", p.foundCount, "unreadableCount", p.unreadableCount)
		if p.unreadableCount > 0 && !c.volume.Device.SleepWhileOnline(conversionRetryDelay) {
			return c.volume.Device.GetError()
		}
	}
}

// convertFrom proceeds in the order of parents, so the parts of an upload become adjacent.
func (p *pass) convertFrom(cursor string) error {
	for {
		ids, next, err := p.listPage(cursor)
		if err != nil {
			return err
		}
		previousFoundCount := p.foundCount
		for _, id := range ids {
			if err := p.convertShard(id); err != nil {
				return err
			}
		}
		if err := p.flushBatch(); err != nil {
			return err
		}
		endsResumedPass := next == "" && len(p.tables.GetState(conversionCursorState)) > 0
		if p.foundCount > previousFoundCount || endsResumedPass {
			if err := p.tables.SetState(conversionCursorState, []byte(next)); err != nil {
				return err
			}
		}
		if next == "" {
			return nil
		}
		cursor = next
	}
}

// listPage returns whole parents, so that a parent suffices as the cursor.
func (p *pass) listPage(cursor string) (ids []shardstore.ExtentID, next string, err error) {
	lastParent := cursor
	err = p.shards.ScanExtentParents(cursor, func(parent string, id shardstore.ExtentID) bool {
		if len(ids) >= conversionPageSize && parent != lastParent {
			next = parent
			return false
		}
		lastParent = parent
		ids = append(ids, id)
		return true
	})
	return ids, next, err
}

func (p *pass) convertShard(id shardstore.ExtentID) error {
	shard, size, err := p.conversion.PrepareCopy(id)
	if err != nil {
		return device.IgnoreNotFound(err)
	}
	p.foundCount++
	if size <= scheduler.MaxTransferSize {
		err = p.addToBatch(shard, size)
	} else {
		err = p.copyLargeShard(shard, size)
	}
	if errors.Is(err, errcode.ShardCorrupt) || errors.Is(err, errcode.ShardNotFound) || errors.Is(err, io.EOF) {
		p.unreadableCount++
		return nil
	}
	return err
}

func (p *pass) addToBatch(shard shardstore.NewShard, size int64) error {
	data := make([]byte, size)
	if p.batchSize+len(data) > scheduler.MaxTransferSize {
		if err := p.flushBatch(); err != nil {
			return err
		}
	}
	if _, err := p.shards.ReadExtent(context.Background(), shard.ID, data, 0, scheduler.Maintenance); err != nil {
		return err
	}
	p.batch = append(p.batch, shardstore.WholeShard{NewShard: shard, Data: data})
	p.batchSize += len(data)
	return nil
}

func (p *pass) flushBatch() error {
	err := p.shards.PutExtents(scheduler.Maintenance, p.batch...)
	p.batch = nil
	p.batchSize = 0
	return errors.Join(err, p.pause())
}

func (p *pass) copyLargeShard(shard shardstore.NewShard, size int64) error {
	writer, err := p.shards.CreateExtent(shard, size, scheduler.Maintenance)
	if err != nil {
		return err
	}
	defer writer.Abort()
	data := make([]byte, scheduler.MaxTransferSize)
	for offset := int64(0); offset < size; offset += int64(len(data)) {
		chunk := data[:min(int64(len(data)), size-offset)]
		if _, err := p.shards.ReadExtent(context.Background(), shard.ID, chunk, offset, scheduler.Maintenance); err != nil {
			return err
		}
		if _, err := writer.WriteAt(chunk, offset); err != nil {
			return err
		}
		if err := p.pause(); err != nil {
			return err
		}
	}
	return writer.Commit()
}

// pause leaves the disk to clients: half of the time, and more if they are waiting for seeks.
func (p *pass) pause() error {
	duration := time.Since(p.workStart)
	if p.conversion.IsServingClients() {
		duration *= conversionPauseFactor
	}
	p.volume.Device.SleepWhileOnline(duration)
	p.workStart = time.Now()
	return p.volume.Device.GetError()
}
