package kv_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestConcurrentScansShareABudget(t *testing.T) {
	// The smallest budget and its reserve admit 5 scans of 1,000 entries.
	const scanCount, maxRunningCount = 100, 5
	virtualtime.Test(t, func(t *testing.T) {
		configure := func(options *server.NodeOptions) { options.Config.Memory.RequestBuffers = 8 << 20 }
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2, Configure: configure})
		writeText(t, c.Nodes[0].Records, record.Key{Name: "K"}, "")
		time.Sleep(time.Second) // Marks arrive.
		c.Network.SetDefaultLink(memnet.Link{Delay: scanRoundTrip / 2})
		runScan := func(ctx context.Context) {
			entries, _, err := c.Nodes[0].Records.Scan(ctx, record.ScanRequest{Prefix: "K", Limit: 1000})
			assert.NoError(t, err)
			assert.Len(t, entries, 1)
		}
		var finishedCount atomic.Int64
		var scans sync.WaitGroup
		defer scans.Wait()
		for range scanCount {
			scans.Go(func() {
				runScan(t.Context())
				finishedCount.Add(1)
			})
		}
		time.Sleep(scanRoundTrip * 3 / 2)
		require.LessOrEqual(t, finishedCount.Load(), int64(maxRunningCount))

		startTime := time.Now()
		runScan(fair.WithOwner(t.Context(), fair.Sweep))
		require.Less(t, time.Since(startTime), 2*scanRoundTrip, "another owner waited for the queued scans")
	})
}
