package voter

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

const busyRetryDelay = 10 * time.Millisecond

// StoreCopy stores a revision that was copied from the peers, without a lock or an fsync.
// The peers in acknowledged have it. The disk must have joined.
func (v *Voter) StoreCopy(ctx context.Context, write *message.WriteRequest, shard []byte, acknowledged diskset.Mask) error {
	return v.changeCopy(ctx, v.table.Load(), write.Key, write.Record.Revision, func() error {
		return v.storeRecord(write, shard, acknowledged, nil)
	})
}

// RemoveRevisions removes the revisions of a key up to newest. The disk must have joined.
func (v *Voter) RemoveRevisions(ctx context.Context, newest revisioned.Change) error {
	table := v.table.Load()
	err := v.changeCopy(ctx, table, newest.Key, newest.Revision, func() error { return v.store.Remove(newest.Key, newest.Revision) })
	if err == nil {
		table.Unload(newest.Key, newest.Revision)
	}
	return err
}

// changeCopy runs change under the key's shard of table, and waits while the disk's queue is full.
func (v *Voter) changeCopy(ctx context.Context, table *lock.Table, key string, revision revisioned.Revision, change func() error) error {
	if recordname.IsRow(key) {
		key, revision = recordname.FindHead(key), revisioned.Revision{} // Commits store it under its head's shard.
	}
	for ctx.Err() == nil {
		if err := table.AcceptCopy(key, revision, change); !errors.Is(err, disk.ErrBusy) {
			return err
		}
		clock.Sleep(ctx, busyRetryDelay)
	}
	return ctx.Err()
}

// ScheduleRepair queues a key for which a read found this disk's copy missing or corrupt.
func (v *Voter) ScheduleRepair(key string) {
	v.options.Queue.Report(repairqueue.Item{Kind: repairqueue.Record, Key: key})
}

func (v *Voter) handleRepair(_ Call, body []byte) error {
	d := wire.NewDecoder(body)
	if key := d.Text(); d.Err() == nil {
		v.ScheduleRepair(key)
	}
	return d.Err()
}
