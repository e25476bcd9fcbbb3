package heal

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

const (
	maxExpiryInterval = 10 * time.Minute
	// largePurgeCount is a lower bound of the tombstones in a purge that reached
	// its size limit, after which another follows at once.
	largePurgeCount = 2048
)

// maintainer runs the periodic jobs that need one server per set. The disks take
// turns by the clock: no election is needed, a failed disk only misses its turn,
// and a wrong clock only repeats or delays a job.
type maintainer struct {
	*localDisk
	expiredUploads, purgedTombstones atomic.Uint64
}

// waitForTurn waits for the next interval that belongs to this disk, and reports
// whether the job should run. The sets' intervals are staggered.
func (m *maintainer) waitForTurn(ctx context.Context, interval time.Duration) bool {
	interval = max(interval, time.Second)
	period := interval * time.Duration(m.Topology.Geometry.DiskCount)
	offset := interval*time.Duration(m.position) + interval/time.Duration(len(m.Topology.Sets))*time.Duration(m.set)
	return clock.Sleep(ctx, period-(time.Duration(time.Now().UnixNano())+offset)%period) && m.isVoting()
}

func (m *maintainer) runExpiryStep(ctx context.Context) (time.Duration, error) {
	if !m.waitForTurn(ctx, min(m.Settings.UploadExpiry/2, maxExpiryInterval)) {
		return 0, nil
	}
	stats, err := m.Objects.ExpireUploads(ctx, m.set, m.Settings.UploadExpiry)
	m.expiredUploads.Add(uint64(stats.ExpiredCount))
	return 0, err
}

func (m *maintainer) runPurgeStep(ctx context.Context) (time.Duration, error) {
	set := m.Replicas.Sets()[m.set]
	if !m.waitForTurn(ctx, m.Settings.TombstoneAge) || set.ResponsivePositions() != set.AllPositions() {
		return 0, nil
	}
	for {
		startTime := time.Now()
		purgedCount, err := m.Replicas.Purge(ctx, m.set, func(tombstone disk.Record) bool {
			value, err := record.ParseValue(tombstone)
			return err == nil && startTime.Sub(value.ModTime) >= m.Settings.TombstoneAge
		})
		if m.purgedTombstones.Add(uint64(purgedCount)); err != nil || purgedCount < largePurgeCount {
			return 0, err
		}
		m.throttleSince(ctx, startTime)
	}
}
