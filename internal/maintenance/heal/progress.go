package heal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/kv/replica"
	"skerry/internal/object"
)

const (
	maxListedObjects = 100
	// Rates are averages over one to two rateInterval.
	rateInterval = 5 * time.Second
)

var errInlineShard = errors.New("inline shard is missing or corrupt, and too few other shards are readable")

// repairTotals is a sample of the repair counters.
type repairTotals struct {
	time                   time.Time
	objectCount, byteCount uint64
}

// rateMeter keeps the two latest samples.
type rateMeter struct {
	mutex        sync.Mutex
	older, newer repairTotals
}

func (m *rateMeter) addSample(sample repairTotals) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.older, m.newer = m.newer, sample; m.older.time.IsZero() {
		m.older = sample
	}
}

func (m *rateMeter) computeRates(current repairTotals) (objectsPerSecond, bytesPerSecond float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seconds := max(current.time.Sub(m.older.time), time.Second).Seconds()
	// A replica's counters restart with each of its incarnations.
	computeRate := func(now, before uint64) float64 { return float64(now-min(now, before)) / seconds }
	return computeRate(current.objectCount, m.older.objectCount), computeRate(current.byteCount, m.older.byteCount)
}

func (h *healer) sumRepairs(records replica.Status) repairTotals {
	return repairTotals{
		time:        time.Now(),
		objectCount: records.RepairedCount + h.repairer.repairedObjects.Load(),
		byteCount:   records.RepairedBytes + h.repairer.repairedBytes.Load(),
	}
}

func (h *healer) runRateStep(context.Context) (time.Duration, error) {
	h.rates.addSample(h.sumRepairs(h.Replicas.Status(h.set)))
	return rateInterval, nil
}

func (h *healer) getStatus() Status {
	// Work moves from the replica to the follower, and from there to the queue.
	// Reading them in that order cannot miss work that moves in between.
	records := h.Replicas.Status(h.set)
	extents := h.follower.getBacklog()
	queuedCount := h.queue.countPending()

	totals := h.sumRepairs(records)
	status := Status{
		Set:             h.set,
		Phase:           selectPhase(records, extents, queuedCount),
		RepairedObjects: totals.objectCount,
		RepairedBytes:   totals.byteCount,
		Sweep:           h.sweeper.getStatus(),
		Space: SpaceStatus{
			PendingExtents:   h.collector.countPending(),
			RemovedExtents:   h.collector.removedCount.Load(),
			ExpiredUploads:   h.maintainer.expiredUploads.Load(),
			PurgedTombstones: h.maintainer.purgedTombstones.Load(),
		},
	}
	if h.store.Err() != nil {
		status.Phase = PhaseOffline
	}
	status.ObjectsPerSecond, status.BytesPerSecond = h.rates.computeRates(totals)
	status.UnrepairableCount, status.Unrepairable = h.listUnrepairable(records.FailedKeys)
	if status.Phase != PhaseIdle {
		recordCount, inlineBytes := estimateMissingRecords(records, h.store.Stats().RecordCount)
		status.RemainingObjects = max(1, recordCount+uint64(extents.objectCount)+uint64(queuedCount+len(records.UnrepairedKeys)))
		status.RemainingBytes = inlineBytes + uint64(extents.byteCount)
	}
	return status
}

func selectPhase(records replica.Status, extents backlog, queuedCount int) Phase {
	switch {
	case !records.Attached:
		return PhaseOffline
	case !records.Joined:
		return PhaseJoining
	case records.Rebuilding:
		return PhaseRebuilding
	case !records.Voting || records.Comparing || len(records.UnrepairedKeys) > 0:
		return PhaseCatchingUp
	case !extents.isEmpty || extents.copiedCount != records.RepairedCount || queuedCount > 0:
		return PhaseExtents
	}
	return PhaseIdle
}

// estimateMissingRecords assumes that the missing records are as large as the copied ones.
func estimateMissingRecords(records replica.Status, localCount uint64) (recordCount, byteCount uint64) {
	if !records.Rebuilding {
		return 0, 0
	}
	recordCount = records.EstimatedTotal - min(records.EstimatedTotal, max(localCount, records.RepairedCount))
	return recordCount, recordCount * (records.RepairedBytes / max(1, records.RepairedCount))
}

func (h *healer) listUnrepairable(inlineNames []string) (count int, listed []UnrepairableObject) {
	failures := h.queue.listFailures()
	for _, name := range inlineNames {
		failures[name] = errInlineShard
	}
	for _, name := range slices.Sorted(maps.Keys(failures))[:min(len(failures), maxListedObjects)] {
		parsed, isValid := object.ParseName(name)
		reason := failures[name].Error()
		if !isValid {
			reason = fmt.Sprintf("record %q: %s", name, reason)
		} else if parsed.Kind != object.KindObject {
			reason = fmt.Sprintf("%v: %s", parsed, reason)
		}
		listed = append(listed, UnrepairableObject{Bucket: parsed.Bucket, Key: parsed.Key, Reason: reason})
	}
	return len(failures), listed
}
