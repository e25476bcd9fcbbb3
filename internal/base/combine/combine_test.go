package combine

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

const maxDelay = 100 * time.Millisecond

// request arrives 1 ms after the previous one. Its call returns its index.
type request struct {
	duration, timeout time.Duration
	isPrivate         bool
}

const timedOut = -1

func TestRequestsGetTheResultOfALaterCall(t *testing.T) {
	usual := request{duration: 10 * time.Millisecond}
	for name, test := range map[string]struct {
		requests []request
		expected []int
	}{
		"the newest waiter calls": {requests: []request{usual, usual, usual, usual}, expected: []int{0, 3, 3, 3}},
		"a private result":        {requests: []request{usual, usual, {isPrivate: true}}, expected: []int{0, 1, 2}},
		"a waiter leaves":         {requests: []request{usual, usual, {timeout: time.Millisecond}}, expected: []int{0, 1, timedOut}},
		"a follower leaves":       {requests: []request{usual, {timeout: 15 * time.Millisecond}, usual}, expected: []int{0, timedOut, 2}},
		"a stuck call": {
			requests: []request{{duration: time.Hour}, {timeout: 2 * maxDelay}, usual}, expected: []int{0, 2, 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				group := NewGroup[string, int](1, maxDelay)
				results := make([]int, len(test.requests))
				var requests sync.WaitGroup
				for index, r := range test.requests {
					requests.Go(func() { results[index] = r.run(t.Context(), group, index) })
					time.Sleep(time.Millisecond)
				}
				requests.Wait()
				require.Equal(t, test.expected, results)
				require.Empty(t, group.keys)
			})
		})
	}
}

func (r request) run(ctx context.Context, group *Group[string, int], index int) int {
	if r.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.timeout)
		defer cancel()
	}
	result, err := group.Do(ctx, "key", func() (int, bool) {
		time.Sleep(r.duration)
		return index, !r.isPrivate
	})
	if err != nil {
		return timedOut
	}
	return result
}

func TestCallLiesWithinEachRequestThatItAnswers(t *testing.T) {
	type call struct{ key, startOrder int64 }
	virtualtime.Test(t, func(t *testing.T) {
		const requestCount = 2000
		random := rand.New(rand.NewPCG(1, 2))
		group := NewGroup[int64, call](2, maxDelay)
		var order, callCount atomic.Int64
		var requests sync.WaitGroup
		for range requestCount {
			key := random.Int64N(2)
			duration := time.Duration(random.IntN(150)) * time.Millisecond
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(500))*time.Millisecond)
			requests.Go(func() {
				defer cancel()
				arrivalOrder := order.Add(1)
				result, err := group.Do(ctx, key, func() (call, bool) {
					callCount.Add(1)
					started := call{key: key, startOrder: order.Add(1)}
					time.Sleep(duration)
					return started, ctx.Err() == nil
				})
				if err == nil {
					assert.Equal(t, key, result.key)
					assert.Greater(t, result.startOrder, arrivalOrder)
				}
			})
			time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
		}
		requests.Wait()
		require.Less(t, callCount.Load(), int64(requestCount/10))
		require.Empty(t, group.keys)
	})
}
