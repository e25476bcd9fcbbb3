package admission

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/virtualtime"
)

func TestWriteLimitFallsOnlyWhileASharedSetIsSlow(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const set, slowLatency = 3, 2 * targetWriteLatency
		controller := NewController(Options{})
		runWrite := func(accessKeyID string, latency time.Duration) (limit int) {
			ticket := controller.NewTicket()
			_, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), accessKeyID), set, 1000)
			require.NoError(t, err)
			time.Sleep(latency)
			ticket.Release()
			return int(controller.getSetQueues(set).writes.bytes.GetOccupancy().Limit)
		}
		assert.Equal(t, maxWriteBytes, runWrite("first", slowLatency))
		assert.Equal(t, maxWriteBytes, runWrite("second", targetWriteLatency))
		assert.Equal(t, minWriteBytes, runWrite("second", slowLatency))
		assert.Greater(t, runWrite("second", 0), minWriteBytes)
		time.Sleep(sharingTime)
		assert.Equal(t, maxWriteBytes, runWrite("second", slowLatency))
		assert.Zero(t, controller.getSetQueues(set).writes.bytes.GetOccupancy().HeldWeight)
	})
}

func TestWriteLimitStaysLowWhileTheSetIsWriteBound(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const boundSet, slowSet = 1, 2
		controller := NewController(Options{IsSetWriteBound: func(set int) bool { return set == boundSet }})
		measureLimit := func(set int) int64 {
			for index := range 100 {
				ticket := controller.NewTicket()
				_, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), strconv.Itoa(index%2)), set, 64<<10)
				require.NoError(t, err)
				time.Sleep(2 * targetWriteLatency)
				ticket.Release()
			}
			return controller.getSetQueues(set).writes.bytes.GetOccupancy().Limit
		}
		assert.EqualValues(t, minWriteBytes, measureLimit(boundSet))
		assert.Greater(t, measureLimit(slowSet), int64(2*minWriteBytes))
	})
}

// countRefusedWrites sends 100 writes per second with one key, and one with a second key for each secondKeyPeriod of them.
// computeLatency takes the time at which a write is admitted.
func countRefusedWrites(t *testing.T, secondKeyPeriod int, computeLatency func(elapsed time.Duration) time.Duration) int64 {
	var refusedCount atomic.Int64
	virtualtime.Test(t, func(t *testing.T) {
		controller, startTime := NewController(Options{}), time.Now()
		var writes sync.WaitGroup
		runWrite := func(accessKeyID string, bodySize int64) {
			ticket := controller.NewTicket()
			defer ticket.Release()
			if _, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), accessKeyID), 0, bodySize); err != nil {
				refusedCount.Add(1)
			}
			time.Sleep(computeLatency(time.Since(startTime)))
		}
		for index := range 2000 {
			if index%secondKeyPeriod == 0 {
				writes.Go(func() { runWrite("second", 1) })
			}
			writes.Go(func() { runWrite("first", 64<<10) })
			time.Sleep(10 * time.Millisecond)
		}
		writes.Wait()
	})
	return refusedCount.Load()
}

func TestSecondKeyFailsNoWriteOfASetWithConstantLatency(t *testing.T) {
	for secondKeyPeriod, latencyMilliseconds := range map[int]int{300: 150, 20: 220, 10: 150, 1: 150} {
		computeLatency := func(time.Duration) time.Duration { return time.Duration(latencyMilliseconds) * time.Millisecond }
		assert.Zero(t, countRefusedWrites(t, secondKeyPeriod, computeLatency), "secondKeyPeriod=%d", secondKeyPeriod)
	}
}

func TestSecondKeyFailsNoWriteAfterStallsOfASlowSet(t *testing.T) {
	const latency, stallTime = 200 * time.Millisecond, 300 * time.Millisecond
	assert.Zero(t, countRefusedWrites(t, 20, func(elapsed time.Duration) time.Duration {
		if remaining := time.Second - (elapsed+latency)%time.Second; remaining <= stallTime {
			return latency + remaining
		}
		return latency
	}), "each second ends with a stall")
	assert.Zero(t, countRefusedWrites(t, 20, func(elapsed time.Duration) time.Duration {
		if elapsed > 5*time.Second {
			return latency + stallTime
		}
		return latency
	}), "the latency rises for good")
}

// countRefusalsOfWriteBoundSet sends writes of 100 KiB for 10 s, with one access key for each of ratesPerSecond.
// Other gateways keep the set write-bound, so its latency does not depend on these writes.
func countRefusalsOfWriteBoundSet(t *testing.T, latency time.Duration, ratesPerSecond ...int) int64 {
	var refusedCount atomic.Int64
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{IsSetWriteBound: func(int) bool { return true }})
		var writes sync.WaitGroup
		for keyIndex, rate := range ratesPerSecond {
			for writeIndex := range 10 * rate {
				writes.Go(func() {
					time.Sleep(time.Duration(writeIndex)*time.Second/time.Duration(rate) + time.Duration(keyIndex)*time.Microsecond)
					ticket := controller.NewTicket()
					defer ticket.Release()
					if _, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), strconv.Itoa(keyIndex)), 0, 100<<10); err != nil {
						refusedCount.Add(1)
					}
					time.Sleep(latency)
				})
			}
		}
		writes.Wait()
	})
	return refusedCount.Load()
}

func TestWriteBoundSetRefusesNoWriteOfKeysThatDoNotCauseItsLoad(t *testing.T) {
	for _, rates := range [][]int{{50, 50}, {50, 2}} {
		var violation error
		if refusedCount := countRefusalsOfWriteBoundSet(t, 173*time.Millisecond, rates...); refusedCount > 0 {
			violation = fmt.Errorf("refusedCount=%d with rates=%v", refusedCount, rates)
		}
		knownbug.Expect(t, "the write limit fails a key that does not cause the load", violation)
	}
}
