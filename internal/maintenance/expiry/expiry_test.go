package expiry_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/maintenance/expiry"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// emptyPass is a pass over a bucket without objects.
type emptyPass struct{}

func (emptyPass) ExpirePage(context.Context) error {
	time.Sleep(time.Millisecond)
	return nil
}

func (emptyPass) GetPosition() string { return "" }

func (emptyPass) Resume(string) {}

func (emptyPass) HasRemovedInBulk() bool { return false }

func TestManyIdleBucketsAreScannedOnceUntilMidnight(t *testing.T) {
	const bucketCount = 10_000
	revisions := map[string]string{}
	for index := range bucketCount {
		revisions[fmt.Sprint(index)] = "revision"
	}
	virtualtime.Test(t, func(t *testing.T) {
		midnight := time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)
		time.Sleep(time.Until(midnight) - 5*time.Minute)
		node := testnode.Start(t, testnode.Options{ServerCount: 4}).Nodes[0]
		var passCount atomic.Int64
		scheduler := expiry.NewScheduler(expiry.Options{
			Sets: node.Sets, FindStore: node.Replicas.Store, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
			ListRuleRevisions: func(context.Context) (map[string]string, error) { return revisions, nil },
			BeginPass: func(context.Context, int, string) (expiry.Pass, error) {
				passCount.Add(1)
				return emptyPass{}, nil
			},
		})
		scheduler.Start()
		defer scheduler.Close()
		time.Sleep(time.Until(midnight))
		assert.EqualValues(t, bucketCount, passCount.Load())
		time.Sleep(4 * time.Minute)
		assert.EqualValues(t, 2*bucketCount, passCount.Load())
	})
}

// slowPass has one page that takes 2 minutes.
type slowPass struct{ emptyPass }

func (slowPass) ExpirePage(context.Context) error {
	time.Sleep(2 * time.Minute)
	return nil
}

func TestPassThatSpansMidnightIsRepeatedOnce(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		midnight := time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)
		time.Sleep(time.Until(midnight) - time.Minute)
		node := testnode.Start(t, testnode.Options{ServerCount: 4}).Nodes[0]
		var passCount atomic.Int64
		scheduler := expiry.NewScheduler(expiry.Options{
			Sets: node.Sets, FindStore: node.Replicas.Store, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
			ListRuleRevisions: func(context.Context) (map[string]string, error) { return map[string]string{"bucket": "revision"}, nil },
			BeginPass: func(context.Context, int, string) (expiry.Pass, error) {
				passCount.Add(1)
				return slowPass{}, nil
			},
		})
		scheduler.Start()
		defer scheduler.Close()
		time.Sleep(time.Until(midnight))
		assert.EqualValues(t, 1, passCount.Load())
		time.Sleep(10 * time.Minute)
		assert.EqualValues(t, 2, passCount.Load())
	})
}

// removingPass has one page that removes versions for a second.
type removingPass struct{ emptyPass }

func (removingPass) ExpirePage(context.Context) error {
	time.Sleep(time.Second)
	return nil
}

func (removingPass) HasRemovedInBulk() bool { return true }

func TestRemovalOfVersionsDoesNotDelayTheNextPass(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		node := testnode.Start(t, testnode.Options{ServerCount: 4}).Nodes[0]
		var passCount atomic.Int64
		scheduler := expiry.NewScheduler(expiry.Options{
			Sets: node.Sets, FindStore: node.Replicas.Store, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
			ListRuleRevisions: func(context.Context) (map[string]string, error) { return map[string]string{"bucket": "revision"}, nil },
			BeginPass: func(context.Context, int, string) (expiry.Pass, error) {
				passCount.Add(1)
				return removingPass{}, nil
			},
		})
		scheduler.Start()
		defer scheduler.Close()
		time.Sleep(5 * time.Minute)
		assert.EqualValues(t, 4, passCount.Load())
	})
}

// longPass has pageCount pages of a second each, and records their numbers.
type longPass struct {
	emptyPass
	nextPage     int
	visitedPages *[]int
}

const pageCount = 10

func (p *longPass) ExpirePage(context.Context) error {
	time.Sleep(time.Second)
	*p.visitedPages = append(*p.visitedPages, p.nextPage)
	p.nextPage = (p.nextPage + 1) % pageCount
	return nil
}

func (p *longPass) GetPosition() string { return strings.Repeat("x", p.nextPage) }

func (p *longPass) Resume(position string) { p.nextPage = len(position) }

func TestPassResumesAfterARestartUnlessTheRulesHaveChanged(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		runServer := func(revision string, maxPageCount int) (visitedPages []int) {
			c.Restart(0)
			c.WaitUntilHealthy()
			node := c.Nodes[0]
			scheduler := expiry.NewScheduler(expiry.Options{
				Sets: node.Sets, FindStore: node.Replicas.Store, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
				ListRuleRevisions: func(context.Context) (map[string]string, error) { return map[string]string{"bucket": revision}, nil },
				BeginPass: func(context.Context, int, string) (expiry.Pass, error) {
					return &longPass{visitedPages: &visitedPages}, nil
				},
			})
			scheduler.Start()
			time.Sleep(19500*time.Millisecond + time.Duration(maxPageCount)*time.Second) // The first poll is after 20 s.
			scheduler.Close()
			return visitedPages
		}
		assert.Equal(t, []int{0, 1, 2}, runServer("first", 3))
		assert.Equal(t, []int{3, 4, 5}, runServer("first", 3))
		assert.Equal(t, []int{0, 1, 2}, runServer("second", 3))
		assert.Equal(t, []int{3, 4, 5, 6, 7, 8, 9, 0, 1}, runServer("second", 9), "a complete pass follows a resumed one")
	})
}

// failedPass is a pass that skips a key which it cannot delete.
type failedPass struct{ emptyPass }

var errInjected = errors.New("injected failure")

func (failedPass) ExpirePage(context.Context) error { return errInjected }

func TestRepeatedFailuresAreListedUntilAPassSucceeds(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		node := testnode.Start(t, testnode.Options{ServerCount: 4}).Nodes[0]
		var isRepaired atomic.Bool
		scheduler := expiry.NewScheduler(expiry.Options{
			Sets: node.Sets, FindStore: node.Replicas.Store, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
			ListRuleRevisions: func(context.Context) (map[string]string, error) {
				return map[string]string{"intact": "revision", "damaged": "revision"}, nil
			},
			BeginPass: func(_ context.Context, _ int, bucket string) (expiry.Pass, error) {
				if bucket == "intact" || isRepaired.Load() {
					return emptyPass{}, nil
				}
				return failedPass{}, nil
			},
		})
		scheduler.Start()
		defer scheduler.Close()
		time.Sleep(30 * time.Second)
		assert.Empty(t, scheduler.ListFailures(), "after one failure")
		time.Sleep(80 * time.Second)
		assert.Len(t, scheduler.ListFailures(), 1)
		assert.ErrorIs(t, scheduler.ListFailures()["damaged"], errInjected)
		isRepaired.Store(true)
		time.Sleep(80 * time.Second)
		assert.Empty(t, scheduler.ListFailures())
	})
}

func TestUnreadableRulesAreAProblem(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		for server := 1; server < 4; server++ {
			c.Stop(server)
		}
		time.Sleep(90 * time.Second)
		assert.Equal(t, 1, c.GetStatus().CountProblems()[health.ProblemLifecycleFailing])
	})
}

func TestServerThatReachesOnlyItsSuccessorIsReplaced(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 8})
		node := c.Nodes[1]
		var passCount atomic.Int64
		scheduler := expiry.NewScheduler(expiry.Options{
			Sets: node.Sets, FindStore: node.Replicas.Store, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
			ListRuleRevisions: func(context.Context) (map[string]string, error) { return map[string]string{"bucket": "revision"}, nil },
			BeginPass: func(context.Context, int, string) (expiry.Pass, error) {
				passCount.Add(1)
				return emptyPass{}, nil
			},
		})
		scheduler.Start()
		defer scheduler.Close()
		time.Sleep(30 * time.Second)
		assert.Zero(t, passCount.Load())
		for server := 2; server < len(c.Nodes); server++ {
			c.Network.SetBlackhole(c.Address(0), c.Address(server), true)
		}
		defer c.Network.ClearFaults()
		time.Sleep(20 * time.Second)
		assert.EqualValues(t, 1, passCount.Load())
	})
}
