package admission

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestSecondKeyFailsNoWriteOfASetWithConstantLatency(t *testing.T) {
	// The first key sends 100 writes per second, and the second key one for each secondKeyPeriod of them.
	for secondKeyPeriod, latencyMilliseconds := range map[int]int{300: 150, 20: 220, 10: 150, 1: 150} {
		virtualtime.Test(t, func(t *testing.T) {
			controller := NewController(Options{})
			var writes sync.WaitGroup
			var refusedCount atomic.Int64
			runWrite := func(accessKeyID string, bodySize int64) {
				ticket := controller.NewTicket()
				defer ticket.Release()
				if _, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), accessKeyID), 0, bodySize); err != nil {
					refusedCount.Add(1)
				}
				time.Sleep(time.Duration(latencyMilliseconds) * time.Millisecond)
			}
			for index := range 2000 {
				if index%secondKeyPeriod == 0 {
					writes.Go(func() { runWrite("second", 1) })
				}
				writes.Go(func() { runWrite("first", 64<<10) })
				time.Sleep(10 * time.Millisecond)
			}
			writes.Wait()
			assert.Zero(t, refusedCount.Load(), "secondKeyPeriod=%d", secondKeyPeriod)
		})
	}
}

func TestSecondKeyFailsNoWriteAfterStallsOfASlowSet(t *testing.T) {
	const latency = 200 * time.Millisecond
	for _, stallPeriod := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
		for _, stallTime := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond} {
			virtualtime.Test(t, func(t *testing.T) {
				controller, startTime := NewController(Options{}), time.Now()
				var writes sync.WaitGroup
				var refusedCount atomic.Int64
				runWrite := func(accessKeyID string, bodySize int64) {
					ticket := controller.NewTicket()
					defer ticket.Release()
					if _, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), accessKeyID), 0, bodySize); err != nil {
						refusedCount.Add(1)
					}
					time.Sleep(latency)
					// Each stallPeriod ends with a stall.
					if remaining := stallPeriod - time.Since(startTime)%stallPeriod; remaining <= stallTime {
						time.Sleep(remaining)
					}
				}
				for index := range 2000 {
					if index%20 == 0 {
						writes.Go(func() { runWrite("second", 1) })
					}
					writes.Go(func() { runWrite("first", 64<<10) })
					time.Sleep(10 * time.Millisecond)
				}
				writes.Wait()
				assert.Zero(t, refusedCount.Load(), "stallPeriod=%v stallTime=%v", stallPeriod, stallTime)
			})
		}
	}
}
