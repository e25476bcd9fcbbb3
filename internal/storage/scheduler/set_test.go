package scheduler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/testutil/drivemodel"
	"skerry/internal/testutil/modeldisk"
	"skerry/internal/testutil/virtualtime"
)

// These describe one set's share of the workload "pipeline", as in test/harddisk/seek-model.py.
const (
	setDiskCount, writeQuorum          = 16, 12
	extentDataShards, inlineDataShards = 11, 4
	getRate, rangeRate, writeRate      = 500, 78, 231
	missRatio                          = 0.35
	smallCallSize                      = 32 << 10
	rebuildBatchSize                   = 9 << 19
	rebuildConcurrency                 = 12
)

// modelledDisk is a Scheduler above a modelled drive, with a log that commits in groups.
type modelledDisk struct {
	Scheduler
	drive         *modeldisk.Disk
	writes        chan chan<- struct{} // each receives the acknowledgment
	healReadCount atomic.Int64
	refusalCount  atomic.Int64
}

func (d *modelledDisk) readRandomRange(ctx context.Context, class Class, size int) {
	offset := rand.Int64N(1 << 44)
	err := d.Read(ctx, class, size, func(start, end int) error {
		d.drive.ReadRange(drivemodel.Range{Start: offset + int64(start), End: offset + int64(end)})
		return nil
	})
	if errors.Is(err, fair.ErrOverloaded) {
		d.refusalCount.Add(1)
	}
}

func (d *modelledDisk) commitWrites() {
	offset := rand.Int64N(1 << 44)
	for first := range d.writes {
		_ = d.Run(context.Background(), Commit, func() error {
			furtherCount := len(d.writes)
			d.drive.SyncRanges(drivemodel.Range{Start: offset, End: offset + smallCallSize})
			offset += smallCallSize
			first <- struct{}{}
			for range furtherCount {
				<-d.writes <- struct{}{}
			}
			return nil
		})
	}
}

// modelledSet holds the disks that remain while one server is paused and one disk is rebuilt.
type modelledSet struct {
	disks        []*modelledDisk
	loadFactor   float64
	duration     time.Duration
	workers      sync.WaitGroup
	rebuiltBytes atomic.Int64

	mutex     sync.Mutex
	latencies map[string][]time.Duration
}

func (s *modelledSet) generateRequests(ctx context.Context, name string, rate float64, execute func()) {
	for clock.Sleep(ctx, time.Duration(rand.ExpFloat64()/(s.loadFactor*rate)*float64(time.Second))) {
		s.workers.Go(func() {
			startTime := time.Now()
			execute()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.latencies[name] = append(s.latencies[name], time.Since(startTime))
		})
	}
}

// readOrDecode reads one disk. If that is one of missingCount, it waits for requiredCount of askedCount others.
func (s *modelledSet) readOrDecode(missingCount, askedCount, requiredCount int) {
	if rand.IntN(setDiskCount) >= missingCount {
		askedCount, requiredCount = 1, 1
	}
	ctx, cancel := context.WithCancel(fair.WithOwner(context.Background(), fair.HashAccessKey("pipeline")))
	defer cancel()
	replies := make(chan struct{}, askedCount)
	for _, index := range rand.Perm(len(s.disks))[:askedCount] {
		s.workers.Go(func() {
			s.disks[index].readRandomRange(ctx, Client, smallCallSize)
			replies <- struct{}{}
		})
	}
	for range requiredCount {
		<-replies
	}
}

func (s *modelledSet) getObject() {
	if rand.Float64() < missRatio {
		s.readOrDecode(1, inlineDataShards, inlineDataShards)
	}
}

func (s *modelledSet) getRange() { s.readOrDecode(2, extentDataShards+1, extentDataShards) }

func (s *modelledSet) putObject() {
	acknowledgments := make(chan struct{}, len(s.disks))
	for _, disk := range s.disks {
		disk.writes <- acknowledgments
	}
	for range writeQuorum {
		<-acknowledgments
	}
}

func (s *modelledSet) rebuildBatches(ctx context.Context) {
	for ctx.Err() == nil {
		sources := slices.Clone(s.disks)
		slices.SortFunc(sources, func(a, b *modelledDisk) int { return int(a.healReadCount.Load() - b.healReadCount.Load()) })
		var reads sync.WaitGroup
		for _, source := range sources[:extentDataShards] {
			source.healReadCount.Add(1)
			reads.Go(func() {
				defer source.healReadCount.Add(-1)
				source.readRandomRange(ctx, Heal, rebuildBatchSize)
			})
		}
		reads.Wait()
		if ctx.Err() == nil {
			s.rebuiltBytes.Add(rebuildBatchSize)
		}
	}
}

func simulateFault(t *testing.T, drive string, loadFactor, healingScale float64, duration time.Duration) *modelledSet {
	s := &modelledSet{loadFactor: loadFactor, duration: duration, latencies: map[string][]time.Duration{}}
	for range setDiskCount - 2 {
		disk := &modelledDisk{drive: modeldisk.NewWithDrive(drive), writes: make(chan chan<- struct{}, writeRate)}
		disk.SetRotating(true)
		disk.SetHealingScale(healingScale)
		go disk.commitWrites()
		t.Cleanup(func() { close(disk.writes) })
		s.disks = append(s.disks, disk)
	}
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	s.workers.Go(func() { s.generateRequests(ctx, "GET", getRate, s.getObject) })
	s.workers.Go(func() { s.generateRequests(ctx, "range", rangeRate, s.getRange) })
	s.workers.Go(func() { s.generateRequests(ctx, "PUT", writeRate, s.putObject) })
	for range rebuildConcurrency {
		s.workers.Go(func() { s.rebuildBatches(ctx) })
	}
	s.workers.Wait()
	time.Sleep(time.Second) // for the commits beyond the quorum
	return s
}

func (s *modelledSet) assertResults(t *testing.T, maxP99 time.Duration, minRebuildRate float64) {
	t.Helper()
	p99s := map[string]time.Duration{}
	for name, latencies := range s.latencies {
		slices.Sort(latencies)
		p99s[name] = latencies[len(latencies)*99/100].Round(time.Millisecond)
		assert.LessOrEqual(t, p99s[name], maxP99, "operation=%s", name)
	}
	rebuildRate := float64(s.rebuiltBytes.Load()) / s.duration.Seconds()
	t.Logf("p99=%v rebuild=%.0f MB/s", p99s, rebuildRate/1e6)
	assert.GreaterOrEqual(t, rebuildRate, minRebuildRate)
}

// The load is random, so the limits are about a quarter beyond the typical results.
func TestOnePolicyServesClientsAndARebuildOnEveryDrive(t *testing.T) {
	for _, expected := range []struct {
		drive          string
		maxP99         time.Duration
		minRebuildRate float64
	}{
		{drive: "flat", maxP99: 70 * time.Millisecond, minRebuildRate: 70e6},
		{drive: "datasheet", maxP99: 120 * time.Millisecond, minRebuildRate: 60e6},
		{drive: "slow", maxP99: 200 * time.Millisecond, minRebuildRate: 40e6},
	} {
		t.Run(expected.drive, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				simulateFault(t, expected.drive, 1, 1, time.Minute).assertResults(t, expected.maxP99, expected.minRebuildRate)
			})
		})
	}
}

// With a depth of 4, thousands of reads are refused at three times the peak.
func TestDisksKeepUpWithAFaultAboveThePeakLoad(t *testing.T) {
	for _, expected := range []struct {
		loadFactor     float64
		maxP99         time.Duration
		minRebuildRate float64
	}{
		{loadFactor: 2, maxP99: 170 * time.Millisecond, minRebuildRate: 27e6},
		{loadFactor: 3, maxP99: 400 * time.Millisecond, minRebuildRate: 8e6},
	} {
		t.Run(fmt.Sprint(expected.loadFactor), func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				set := simulateFault(t, "datasheet", expected.loadFactor, 1, time.Minute)
				set.assertResults(t, expected.maxP99, expected.minRebuildRate)
				var refusalCount int64
				for _, disk := range set.disks {
					refusalCount += disk.refusalCount.Load()
				}
				assert.Zero(t, refusalCount)
			})
		})
	}
}

func TestHealingScaleRaisesTheRebuildRate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		simulateFault(t, "datasheet", 1, 3, 10*time.Second).assertResults(t, 260*time.Millisecond, 78e6)
	})
}
