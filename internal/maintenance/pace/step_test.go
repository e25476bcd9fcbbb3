package pace_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/fair"
	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/virtualtime"
)

// fakeDisk has the disk time of each task, in nanoseconds.
type fakeDisk [fair.TaskCount]atomic.Int64

func (d *fakeDisk) GetDiskTime(task fair.Owner) time.Duration { return time.Duration(d[task].Load()) }

func TestStepIsChargedItsDiskTime(t *testing.T) {
	const elapsed = 100 * time.Millisecond
	for name, test := range map[string]struct {
		isRotating, ignoresElapsed bool
		owner                      fair.Owner
		diskTime, expectedPeriod   time.Duration
	}{
		"seeks":            {isRotating: true, owner: fair.Sweep, diskTime: elapsed, expectedPeriod: 10 * elapsed},
		"queueing":         {isRotating: true, owner: fair.Sweep, diskTime: elapsed / 2, expectedPeriod: 5 * elapsed},
		"uncached index":   {isRotating: true, owner: fair.Index, diskTime: elapsed, expectedPeriod: 10 * elapsed},
		"earlier call":     {isRotating: true, owner: fair.Sweep, diskTime: 3 * elapsed, expectedPeriod: 10 * elapsed},
		"another task":     {isRotating: true, owner: fair.Repair, diskTime: elapsed, expectedPeriod: 10 * elapsed / 4},
		"flash":            {owner: fair.Sweep, expectedPeriod: 10 * elapsed},
		"backlog":          {ignoresElapsed: true, owner: fair.Sweep, expectedPeriod: elapsed},
		"backlog of seeks": {isRotating: true, ignoresElapsed: true, owner: fair.Sweep, diskTime: elapsed / 5, expectedPeriod: 2 * elapsed},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			pacer, disk, startTime := newPacerAtFloor(t), &fakeDisk{}, time.Now()
			pacer.ObserveSet(0, pace.SetState{IsRotating: test.isRotating, Disk: disk})
			step := pacer.BeginStep(fair.WithOwner(t.Context(), fair.Sweep), 0)
			time.Sleep(elapsed)
			disk[test.owner].Add(int64(test.diskTime))
			if test.ignoresElapsed {
				step.ThrottleDiskTime()
			} else {
				step.Throttle()
			}
			assert.InDelta(t, test.expectedPeriod, time.Since(startTime), float64(time.Microsecond), name)
		})
	}
}

// Each worker uses 4% of every disk while it runs, so 16 that were charged only their own calls would use 26%.
func TestWorkersOfASetShareOneDutyCycle(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const workerCount, callTime, duration = 16, 2 * time.Millisecond, 2 * time.Minute
		disk, startTime := &fakeDisk{}, time.Now()
		var workers sync.WaitGroup
		for index := range workerCount {
			pacer := newPacerAtFloor(t)
			pacer.ObserveSet(0, pace.SetState{IsRotating: true, Disk: disk})
			workers.Go(func() {
				time.Sleep(time.Duration(index) * 37 * time.Millisecond)
				for time.Since(startTime) < duration {
					pacer.RunStep(fair.WithOwner(t.Context(), fair.Collection), 0, func() {
						for range 10 + index {
							time.Sleep(25 * callTime)
							disk[fair.Collection].Add(int64(callTime))
						}
					})
				}
			})
		}
		workers.Wait()
		assert.InDelta(t, 0.1, float64(disk.GetDiskTime(fair.Collection))/float64(time.Since(startTime)), 0.02)
	})
}
