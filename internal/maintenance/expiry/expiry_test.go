package expiry_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/maintenance/expiry"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// emptyPass is a pass over a bucket without objects.
type emptyPass struct{}

func (emptyPass) ExpirePage(context.Context) error {
	time.Sleep(time.Millisecond)
	return nil
}

func (emptyPass) IsDone() bool { return true }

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
		scheduler := expiry.StartScheduler(expiry.Options{
			Sets: node.Sets, Gate: node.Gate, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler),
			ListRuleRevisions: func(context.Context) (map[string]string, error) { return revisions, nil },
			BeginPass: func(context.Context, int, string) (expiry.Pass, error) {
				passCount.Add(1)
				return emptyPass{}, nil
			},
		})
		defer scheduler.Close()
		time.Sleep(time.Until(midnight))
		assert.EqualValues(t, bucketCount, passCount.Load())
		time.Sleep(4 * time.Minute)
		assert.EqualValues(t, 2*bucketCount, passCount.Load())
	})
}
