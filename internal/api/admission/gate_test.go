package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

// offerLoad starts one request per interval for duration, in virtual time.
func offerLoad(t *testing.T, g *gate, interval, duration time.Duration, execute func()) (servedCount, refusedCount int64) {
	var served, refused atomic.Int64
	var requests sync.WaitGroup
	for range duration / interval {
		requests.Go(func() {
			held, err := g.acquire(t.Context(), 1)
			if err != nil {
				refused.Add(1)
				return
			}
			execute()
			held.release()
			served.Add(1)
		})
		time.Sleep(interval)
	}
	requests.Wait()
	return served.Load(), refused.Load()
}

func TestGateAbsorbsFailoverStall(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		g := newGate(defaultMaxRequests, 1)
		for range 2 {
			stallEnd := time.Now().Add(1500 * time.Millisecond)
			_, refusedCount := offerLoad(t, g, time.Second/2500, 4*time.Second, func() {
				time.Sleep(max(time.Until(stallEnd), 2*time.Millisecond))
			})
			assert.Zero(t, refusedCount)
		}
	})
}

func TestGateShedsSustainedOverload(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const capacityPerSecond, seconds = 1000, 10
		g := newGate(100, 1)
		started := time.Now()
		servedCount, _ := offerLoad(t, g, time.Second/(3*capacityPerSecond), seconds*time.Second, func() { time.Sleep(100 * time.Millisecond) })
		assert.InEpsilon(t, capacityPerSecond*seconds, servedCount, 0.02)
		assert.Less(t, time.Since(started), seconds*time.Second+250*time.Millisecond, "the queue did not shrink")
	})
}

func TestRefusalsAreDelayedOnlyAboveTheirRate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		schedule := refusalSchedule{interval: 2 * time.Second}
		for _, expected := range []time.Duration{0, 2 * time.Second, maxRefusalDelay, maxRefusalDelay} {
			assert.Equal(t, expected, schedule.reserveDelay())
		}
		time.Sleep(maxRefusalDelay + schedule.interval)
		assert.Zero(t, schedule.reserveDelay())
	})
}

func TestGateQueueTimesOut(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		g := newGate(10, 1)
		held, err := g.acquire(t.Context(), 1000)
		require.NoError(t, err, "a weight above the capacity must be admitted alone")
		started := time.Now()
		_, err = g.acquire(t.Context(), 1)
		assert.ErrorIs(t, err, ErrSlowDown)
		assert.Equal(t, queueTimeout, time.Since(started))
		held.release()
		held.release()
		assert.Zero(t, g.used.Load())
	})
}

func TestTransferKeepsItsPermitUnlessTheClientIsSlow(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{})
		ticket := controller.NewTicket()
		transfer, err := ticket.StartTransfer(t.Context(), Uploads, TransferReservationBytes)
		require.NoError(t, err)
		defer ticket.Release()
		receiveBlocks := func(blockSize int) {
			for range 100 {
				_, _ = transfer.TrackClientIO(func([]byte) (int, error) {
					time.Sleep(30 * time.Millisecond)
					return blockSize, nil
				}, nil)
			}
		}
		receiveBlocks(1 << 20)
		assert.EqualValues(t, TransferReservationBytes, controller.Stats().BufferedBytes, "fast client")
		time.Sleep(time.Minute)
		assert.EqualValues(t, TransferReservationBytes, controller.Stats().BufferedBytes, "slow cluster")
		receiveBlocks(4 << 10)
		assert.Zero(t, controller.Stats().BufferedBytes, "slow client")
	})
}
