package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
					assert.NoError(t, controller.RunBatchStep(t.Context(), index%setCount, func(ctx context.Context) error {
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
		controller := NewController(Options{MaxBufferedBytes: 64 << 20})
		startDownloads := func(accessKeyID string, count int) (err error) {
			for ; count > 0 && err == nil; count-- {
				ticket := controller.NewTicket()
				err = ticket.ReserveBuffers(controller.WithAccessKey(t.Context(), accessKeyID), Downloads, TransferReservationBytes)
			}
			return err
		}
		require.NoError(t, startDownloads("first", 28))
		knownbug.Expect(t, "long transfers keep more than their key's share of a pool", startDownloads("second", 14))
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
