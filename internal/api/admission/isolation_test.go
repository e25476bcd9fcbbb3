package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/virtualtime"
)

func TestOneAccessKeyCannotFillAPool(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{MaxBufferedBytes: 64 << 20})
		for pool := range poolCount {
			reserveBuffers := func(accessKeyID string) error {
				ticket := controller.NewTicket()
				return ticket.ReserveBuffers(controller.WithAccessKey(t.Context(), accessKeyID), pool, TransferReservationBytes)
			}
			for _, accessKeyID := range []string{"first", "second", "third"} {
				require.NoError(t, reserveBuffers(accessKeyID))
				for range 32 {
					_ = reserveBuffers(accessKeyID) // The key takes all that it can.
				}
			}
		}
		assert.EqualValues(t, (32+32+16)<<20, controller.Stats().BufferedBytes)
	})
}

func TestWaitingResponsesAreBounded(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{MaxBufferedBytes: 32 << 20})
		var responses sync.WaitGroup
		for range 100 {
			responses.Go(func() {
				ticket := controller.NewTicket()
				_ = ticket.ReserveResponse(t.Context(), 1<<20)
			})
			time.Sleep(time.Millisecond)
		}
		assert.Equal(t, Stats{QueuedRequests: 7, BufferedBytes: 7 << 20}, controller.Stats())
		responses.Wait()
	})
}

func TestBatchStepsOfManySetsLeaveSlotsForRequests(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		virtualtime.Test(t, func(t *testing.T) {
			const setCount = 36
			controller := NewController(Options{})
			var steps sync.WaitGroup
			for index := range setCount * maxBatchStepsPerSet {
				steps.Go(func() {
					assert.NoError(t, controller.RunBatchStep(t.Context(), index%setCount, 1, func(ctx context.Context) error {
						if isOutage {
							fair.ReleasePermit(ctx)
						}
						time.Sleep(time.Minute)
						return nil
					}))
				})
			}
			synctest.Wait()
			ticket := controller.NewTicket()
			_, err := ticket.AdmitRequest(t.Context())
			assert.NoError(t, err)
			assert.Equal(t, isOutage, controller.processors.batchSlots.GetOccupancy().HeldWeight == 0, "steps in an outage must not delay those of other sets")
			steps.Wait()
		})
	}
}

func TestSecondAccessKeyGetsHalfOfAFullPool(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const blockSize, blocksPerSecond = 256 << 10, 10
		controller := NewController(Options{MaxBufferedBytes: 64 << 20})
		var downloads sync.WaitGroup
		startDownloads := func(accessKeyID string, count int) (blockCounts []atomic.Int64, stop func()) {
			ctx, stop := context.WithCancel(controller.WithAccessKey(t.Context(), accessKeyID))
			blockCounts = make([]atomic.Int64, count)
			for index := range count {
				ticket := controller.NewTicket()
				transfer, err := ticket.StartTransfer(ctx, Downloads, TransferReservationBytes)
				require.NoError(t, err)
				downloads.Go(func() {
					defer ticket.Release()
					for clock.Sleep(ctx, time.Second/blocksPerSecond) {
						transfer.DelayIfPreempted()
						_, _ = transfer.TrackClientIO(func([]byte) (int, error) { return blockSize, nil }, nil)
						blockCounts[index].Add(1)
					}
				})
			}
			return blockCounts, stop
		}
		countFastDownloads := func(blockCounts []atomic.Int64) (fastCount int) {
			const seconds = 10
			time.Sleep(seconds * time.Second)
			for index := range blockCounts {
				blockCounts[index].Store(0)
			}
			time.Sleep(seconds * time.Second)
			for index := range blockCounts {
				blockCount := blockCounts[index].Load()
				assert.Positive(t, blockCount, "no download may stall")
				if blockCount*blockSize > seconds*preemptedBytesPerSecond {
					fastCount++
				}
			}
			assert.LessOrEqual(t, controller.Stats().BufferedBytes, int64(32<<20))
			return fastCount
		}
		first, stopFirst := startDownloads("first", 28)
		second, stopSecond := startDownloads("second", 14)
		assert.Equal(t, 14, countFastDownloads(second))
		assert.Equal(t, 14, countFastDownloads(first))
		stopSecond()
		assert.Equal(t, 28, countFastDownloads(first))
		_, stopSecond = startDownloads("second", 14)
		stopFirst()
		stopSecond()
		downloads.Wait()
		synctest.Wait()
		assert.Zero(t, controller.Stats())
	})
}

func TestSecondAccessKeyGetsHalfOfAPoolFullOfCopies(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{MaxBufferedBytes: 64 << 20})
		startCopies := func(accessKeyID string, count int) (err error) {
			for ; count > 0 && err == nil; count-- {
				ticket := controller.NewTicket()
				err = ticket.ReserveBuffers(controller.WithAccessKey(t.Context(), accessKeyID), Uploads, TransferReservationBytes)
			}
			return err
		}
		require.NoError(t, startCopies("first", 28))
		knownbug.Expect(t, "long copies keep more than their key's share of a pool", startCopies("second", 14))
	})
}

func TestSlowResponsesAreAbortedOnlyIfTheirKeyBlocksThePool(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{MaxBufferedBytes: 32 << 20})
		abortedKeys := make(chan string, 8)
		startResponse := func(accessKeyID string) (stop func()) {
			ctx, ticket := controller.WithAccessKey(t.Context(), accessKeyID), controller.NewTicket()
			require.NoError(t, ticket.ReserveResponse(ctx, 1<<20))
			return controller.WatchResponse(ctx, 1<<20, func() {
				abortedKeys <- accessKeyID
				ticket.Release()
			})
		}
		defer startResponse("light")()
		time.Sleep(time.Millisecond)
		for range 6 {
			defer startResponse("heavy")()
		}
		time.Sleep(time.Minute + slowResponseCheckInterval/2)
		assert.Empty(t, abortedKeys)
		defer startResponse("heavy")()
		assert.Equal(t, "heavy", <-abortedKeys)
	})
}
