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
	"skerry/internal/testutil/virtualtime"
)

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

func TestBatchCostsItsKeys(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{})
		admitBatch := func(accessKeyID string, keyCount int) error {
			ticket := controller.NewTicket()
			ctx, err := ticket.AdmitRequest(controller.WithAccessKey(t.Context(), accessKeyID))
			require.NoError(t, err)
			return ticket.AdmitBatch(ctx, keyCount)
		}
		require.NoError(t, admitBatch("cleaner", maxBatchKeys-1))
		require.NoError(t, admitBatch("cleaner", 1))
		assert.ErrorIs(t, admitBatch("cleaner", 1), fair.ErrOverloaded)
		assert.NoError(t, admitBatch("other", 1000))
		assert.Zero(t, controller.Stats().ActiveRequests, "a batch that kept its slot could deadlock with its own steps")
	})
}

func TestBatchStepsAreLimitedPerSet(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const setCount = 2
		controller := NewController(Options{})
		var steps sync.WaitGroup
		for index := range 1000 {
			steps.Go(func() {
				assert.NoError(t, controller.RunBatchStep(t.Context(), index%setCount, 1, func(context.Context) error {
					time.Sleep(time.Minute) // No wait refuses a step.
					return nil
				}))
			})
		}
		synctest.Wait()
		assert.EqualValues(t, setCount*maxBatchStepsPerSet*batchStepWeight, controller.Stats().ActiveRequests)
		steps.Wait()
		assert.Zero(t, controller.Stats())
	})
}

func TestHardDisksGetOnlySmallBundles(t *testing.T) {
	for _, hasHardDisks := range []bool{false, true} {
		controller := NewController(Options{HasHardDisks: func() bool { return hasHardDisks }})
		step := func(context.Context) error { return nil }
		assert.NoError(t, controller.RunBatchStep(t.Context(), 0, 64, step))
		assert.Equal(t, hasHardDisks, controller.RunBatchStep(t.Context(), 0, 65, step) != nil)
	}
}
