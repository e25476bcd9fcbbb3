package gc

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/local"
)

const maxExpiryInterval = 10 * time.Minute

// Expirer removes a set's abandoned uploads and old tombstones.
//
// The disks take turns by their clocks: no election is needed, a failed disk only misses its turn,
// and a wrong clock only repeats or delays a job. Ages are measured by the clocks of a majority.
type Expirer struct {
	*local.Disk
	UploadExpiry, TombstoneAge       time.Duration
	ExpiredUploads, PurgedTombstones atomic.Uint64
}

// waitForTurn waits for the next interval that belongs to this disk, and reports
// whether the job should run. The sets' intervals are staggered.
func (e *Expirer) waitForTurn(ctx context.Context, interval time.Duration) bool {
	interval = max(interval, time.Second)
	period := interval * time.Duration(e.Set.DiskCount)
	offset := interval*time.Duration(e.Set.Position) + interval/time.Duration(len(e.Replicas.Sets().ListAll()))*time.Duration(e.Set.Index)
	return clock.Sleep(ctx, period-(time.Duration(time.Now().UnixNano())+offset)%period) && e.IsVoting()
}

// RunExpiryStep waits for this disk's turn, and aborts the set's idle uploads.
func (e *Expirer) RunExpiryStep(ctx context.Context) (time.Duration, error) {
	if !e.waitForTurn(ctx, min(e.UploadExpiry/2, maxExpiryInterval)) {
		return 0, nil
	}
	expiredCount, err := e.ExpireUploads(ctx, e.Set.Index, e.UploadExpiry)
	e.ExpiredUploads.Add(uint64(expiredCount))
	return 0, err
}

// RunPurgeStep waits for this disk's turn, and purges the set's old tombstones.
func (e *Expirer) RunPurgeStep(ctx context.Context) (time.Duration, error) {
	if !e.waitForTurn(ctx, e.TombstoneAge) || e.Set.ResponsivePositions() != e.Set.AllPositions() {
		return 0, nil
	}
	majorityTime, err := e.Set.MajorityTime()
	if err != nil {
		return 0, err
	}
	e.ResolveCompletions(ctx, e.Set.Index)
	purgedCount, err := e.Replicas.Purge(fair.WithOwner(ctx, fair.Purge), e.Set.Index, func(tombstone revisioned.Record) bool {
		value, err := record.ParseValue(tombstone)
		return err == nil && majorityTime.Sub(value.ModTime) >= e.TombstoneAge
	})
	e.PurgedTombstones.Add(uint64(purgedCount))
	return 0, err
}
