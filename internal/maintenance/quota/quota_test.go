package quota_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const (
	bucket      = "scratch"
	serverCount = 4
	quotaBytes  = 20_000
)

type fixture struct {
	*testnode.Cluster
	t *testing.T
}

func runQuotaTest(t *testing.T, test func(*testing.T, fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := fixture{Cluster: testnode.Start(t, testnode.Options{ServerCount: serverCount}), t: t}
		require.NoError(t, f.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
		_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: new(int64(quotaBytes))})
		require.NoError(t, err)
		test(t, f)
	})
}

func (f fixture) putBody(gateway int, key string, body object.Body) error {
	_, err := f.Nodes[gateway%serverCount].Objects.PutObject(f.t.Context(), object.PutRequest{Bucket: bucket, Key: key, Body: body})
	return err
}

func (f fixture) putObject(gateway int, key string, size int) error {
	return f.putBody(gateway, key, object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: int64(size)})
}

// fillBucket writes objects of size through gateways in turn, until one is refused.
func (f fixture) fillBucket(size int, gateways ...int) (storedBytes int) {
	for index := 0; ; index++ {
		if err := f.putObject(gateways[index%len(gateways)], fmt.Sprint(index), size); err != nil {
			require.ErrorIs(f.t, err, quota.ErrExceeded)
			return index * size
		}
	}
}

func TestGatewaysShareOneQuota(t *testing.T) {
	for _, size := range []int{25, 1000} { // within and above a gateway's own share
		runQuotaTest(t, func(t *testing.T, f fixture) {
			assert.InEpsilon(t, quotaBytes, f.fillBucket(size, 0, 1, 2, 3), 0.01)
		})
	}
}

func TestConcurrentOverwritesBelowTheQuotaSucceed(t *testing.T) {
	// One write of each client needs the free space of three measurements.
	const clientCount = 200
	const size = 3 * quotaBytes / clientCount
	runQuotaTest(t, func(t *testing.T, f fixture) {
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for range 10 {
					assert.NoError(t, f.putObject(0, "manifest", size))
				}
			})
		}
		clients.Wait()
	})
}

func TestSlowUploadKeepsItsReservationUntilItFails(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		coordinator := f.Nodes[0].Quotas.SelectCoordinator(bucket)
		body, client := io.Pipe()
		var upload sync.WaitGroup
		upload.Go(func() { assert.Error(t, f.putBody(coordinator+1, "slow", object.Body{Reader: body, Size: quotaBytes})) })
		time.Sleep(20 * time.Second)
		assert.ErrorIs(t, f.putObject(coordinator+2, "other", quotaBytes), quota.ErrExceeded)
		f.Crash(coordinator)
		time.Sleep(time.Second)
		assert.ErrorIs(t, f.putObject(coordinator+2, "other", quotaBytes), quota.ErrExceeded)

		require.NoError(t, client.Close())
		upload.Wait()
		assert.NoError(t, f.putObject(coordinator+2, "other", quotaBytes))
	})
}

func TestStalledCoordinatorFailsNoWrite(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		coordinator := f.Nodes[0].Quotas.SelectCoordinator(bucket)
		require.NoError(t, f.putObject(coordinator+1, "before", quotaBytes/4))
		f.Network.Pause(f.Address(coordinator))
		defer f.Network.ClearFaults()
		require.NoError(t, f.putObject(coordinator+1, "during", quotaBytes/4))
		assert.Equal(t, quotaBytes/2, f.fillBucket(1000, coordinator+1, coordinator+2, coordinator+3))
	})
}

func TestFullBucketIsAProblem(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		countProblems := func() int {
			time.Sleep(6 * time.Second) // until every gateway has measured
			status := f.GetStatus()
			assert.Equal(t, health.Healthy, status.State)
			return status.CountProblems()[health.ProblemQuotaExceeded]
		}
		setQuota := func(maxBytes int64) {
			_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: &maxBytes})
			require.NoError(t, err)
		}
		require.NoError(t, f.putObject(0, "first", quotaBytes*3/4))
		assert.Zero(t, countProblems())
		for gateway := range serverCount {
			require.ErrorIs(t, f.putObject(gateway, "second", quotaBytes/2), quota.ErrExceeded)
		}
		assert.Equal(t, 1, countProblems(), "below the quota, with refused writes")
		setQuota(2 * quotaBytes)
		assert.Zero(t, countProblems())
	})
}

func TestBucketAboveALoweredQuotaIsAProblem(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		require.NoError(t, f.putObject(0, "first", 2048))
		_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: new(int64(1024))})
		require.NoError(t, err)
		assert.Equal(t, []health.Problem{{
			Kind: health.ProblemQuotaExceeded, Severity: health.Warning, Count: 1,
			Subject: "bucket scratch", Detail: "it refuses writes: 2.0 KiB used, and the quota is 1.0 KiB",
		}}, f.GetStatus().Problems)
	})
}
