package fair

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

const maxWait = 2 * time.Second

// outcome is the result of one Acquire.
type outcome struct {
	wait time.Duration
	err  error
}

// offerLoad starts rate requests per second for 10 s, each of which holds a weight of 1 during execute.
func offerLoad(ctx context.Context, s *Semaphore, rate int, execute func()) []outcome {
	outcomes := make([]outcome, 10*rate)
	var requests sync.WaitGroup
	for index := range outcomes {
		requests.Go(func() {
			arrivalTime := time.Now()
			permit, err := s.Acquire(ctx, 1)
			outcomes[index] = outcome{wait: time.Since(arrivalTime), err: err}
			if err == nil {
				execute()
				permit.Release()
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	requests.Wait()
	return outcomes
}

func TestOnlyTheOwnerAboveItsShareIsRefused(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		// The capacity is 1,000 requests per second.
		s := NewSemaphore(SemaphoreOptions{Limit: 10, MaxWait: maxWait, MaxCredit: 10})
		execute := func() { time.Sleep(10 * time.Millisecond) }
		light := make(chan []outcome)
		go func() { light <- offerLoad(WithOwner(t.Context(), HashAccessKey("light")), s, 200, execute) }()
		heavy := offerLoad(WithOwner(t.Context(), HashAccessKey("heavy")), s, 4000, execute)
		for _, result := range <-light {
			require.NoError(t, result.err)
			require.LessOrEqual(t, result.wait, 10*time.Millisecond)
		}
		servedCount := 0
		for _, result := range heavy[len(heavy)/2:] {
			if result.err == nil {
				servedCount++
				require.Less(t, result.wait, maxWait/3, "a standing queue must shrink")
			} else {
				require.Equal(t, outcome{err: ErrOverloaded}, result, "a refusal must be immediate")
			}
		}
		assert.InEpsilon(t, 5*800, servedCount, 0.02)
		assert.Equal(t, Occupancy{Limit: 10}, s.GetOccupancy())
	})
}

func TestQueueAbsorbsAFailover(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		s := NewSemaphore(SemaphoreOptions{Limit: 1024, MaxWait: maxWait})
		for range 2 {
			failoverEnd := time.Now().Add(1500 * time.Millisecond)
			for _, result := range offerLoad(t.Context(), s, 2500, func() { time.Sleep(max(time.Until(failoverEnd), 2*time.Millisecond)) }) {
				require.NoError(t, result.err)
			}
		}
	})
}

func TestWaitEndsWithMaxWaitOrTheContext(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		s := NewSemaphore(SemaphoreOptions{Limit: 10, MaxWait: maxWait})
		held, err := s.Acquire(t.Context(), 1000)
		require.NoError(t, err, "a weight above the limit must be admitted alone")
		arrivalTime := time.Now()
		_, err = s.Acquire(t.Context(), 1)
		assert.Equal(t, outcome{wait: maxWait, err: ErrOverloaded}, outcome{wait: time.Since(arrivalTime), err: err})

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = s.AcquireAdmitted(ctx, 1)
		assert.ErrorIs(t, err, context.DeadlineExceeded)

		ReleasePermit(WithPermit(ctx, held))
		held.Release()
		_, err = s.Acquire(ctx, 1)
		assert.ErrorIs(t, err, context.DeadlineExceeded, "work that nobody awaits must not start")
		assert.Equal(t, Occupancy{Limit: 10}, s.GetOccupancy())
	})
}

func TestCanceledLargeWaiterUnblocksSmallOnes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		s := NewSemaphore(SemaphoreOptions{Limit: 10, MaxWait: maxWait})
		_, err := s.Acquire(t.Context(), 5)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _, _ = s.Acquire(ctx, 10) }()
		synctest.Wait()
		arrivalTime := time.Now()
		_, err = s.Acquire(t.Context(), 1)
		assert.Equal(t, outcome{wait: time.Second}, outcome{wait: time.Since(arrivalTime), err: err})
	})
}

func TestSoftLimitAdmitsAnOwnerUpToItsShare(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		s := NewSemaphore(SemaphoreOptions{Limit: 10, IsLimitSoft: true, MaxWait: maxWait})
		_, err := s.Acquire(WithOwner(t.Context(), Repair), 10)
		require.NoError(t, err)
		share, err := s.Acquire(t.Context(), 5)
		require.NoError(t, err)
		_, err = s.Acquire(t.Context(), 1)
		require.ErrorIs(t, err, ErrOverloaded)
		time.AfterFunc(time.Second, share.Release)
		_, err = s.Acquire(t.Context(), 1)
		require.NoError(t, err)
	})
}

func TestSoftLimitCountsAWaitingOwnerInTheShares(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		s := NewSemaphore(SemaphoreOptions{Limit: 10, IsLimitSoft: true, MaxWait: maxWait})
		var clients sync.WaitGroup
		for _, accessKeyID := range []string{"first", "second", "third"} {
			ctx := WithOwner(t.Context(), HashAccessKey(accessKeyID))
			for range 2 {
				clients.Go(func() {
					for range 40 {
						permit, err := s.Acquire(ctx, 4) // Between a third and half of the limit.
						assert.NoError(t, err, accessKeyID)
						time.Sleep(maxWait / 20)
						permit.Release()
					}
				})
			}
			time.Sleep(maxWait / 50)
		}
		clients.Wait()
	})
}

func TestReleasePermitAlsoReleasesTheStepPermit(t *testing.T) {
	semaphore := NewSemaphore(SemaphoreOptions{Limit: 2})
	permit, err := semaphore.AcquireAdmitted(t.Context(), 1)
	require.NoError(t, err)
	stepPermit, err := semaphore.AcquireAdmitted(t.Context(), 1)
	require.NoError(t, err)
	ReleasePermit(WithStepPermit(WithPermit(t.Context(), permit), stepPermit))
	require.Zero(t, semaphore.GetOccupancy().HeldWeight)
}
