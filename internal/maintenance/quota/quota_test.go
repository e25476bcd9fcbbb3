package quota_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format/recordname"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/object/multipart"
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

func TestPausedCoordinatorDelaysAWriteByLessThanASecond(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		coordinator := f.Nodes[0].Quotas.SelectCoordinator(bucket)
		f.Network.Pause(f.Address(coordinator))
		defer f.Network.ClearFaults()
		startTime := time.Now()
		require.NoError(t, f.putObject(coordinator+1, "during", quotaBytes/4))
		assert.Less(t, time.Since(startTime), time.Second)
	})
}

func (f fixture) setQuota(maxBytes int64) {
	_, err := f.GetRunningNode().Admin.SetQuota(f.t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: &maxBytes})
	require.NoError(f.t, err)
}

func TestUploadOfPausedGatewayFailsOnlyIfItsSpaceIsTaken(t *testing.T) {
	const size = 2 * object.MaxInlineBytes
	for _, coordinatorDistance := range []int{0, 1} {
		for _, otherSize := range []int{size / 8, size} {
			runQuotaTest(t, func(t *testing.T, f fixture) {
				f.setQuota(size + size/4)
				gateway := (f.Nodes[0].Quotas.SelectCoordinator(bucket) + coordinatorDistance) % serverCount
				body, client := io.Pipe()
				result := make(chan error, 1)
				go func() { result <- f.putBody(gateway, "first", object.Body{Reader: body, Size: size}) }()
				time.Sleep(time.Second)
				f.Network.Pause(f.Address(gateway))
				time.Sleep(time.Second)
				assert.NoError(t, f.putObject(gateway+1, "second", otherSize))
				f.Network.ClearFaults()
				time.Sleep(time.Second)
				_, err := client.Write(make([]byte, size))
				assert.NoError(t, errors.Join(err, client.Close()))
				if otherSize == size {
					assert.ErrorIs(t, <-result, quota.ErrExceeded)
				} else {
					assert.NoError(t, <-result)
				}
			})
		}
	}
}

func TestQuotaHoldsWhileServersRestartDuringAnOutage(t *testing.T) {
	const size = quotaBytes / 10
	runQuotaTest(t, func(t *testing.T, f fixture) {
		keys := f.stopSecondSet()
		storedBytes := 0
		for server := range serverCount {
			f.Stop(server)
			f.Restart(server)
			time.Sleep(10 * time.Second)
			for range 4 {
				if f.putObject(server, keys[storedBytes/size], size) == nil {
					storedBytes += size
				}
			}
			time.Sleep(2 * time.Second)
		}
		assert.Equal(t, quotaBytes, storedBytes)
	})
}

// stopSecondSet adds a set and stops its servers. It returns keys of the first set.
func (f fixture) stopSecondSet() (keys []string) {
	added := f.AddServers(serverCount, 1)
	f.WaitUntilSettled()
	for index := 0; len(keys) < 20; index++ {
		if key := fmt.Sprint(index); f.Nodes[0].Objects.LocateObject(bucket, key).Set == 0 {
			keys = append(keys, key)
		}
	}
	require.NoError(f.t, f.putObject(0, keys[0], 0))
	for _, server := range added {
		f.Crash(server)
	}
	time.Sleep(20 * time.Second)
	return keys
}

// restartFirstSet stops all servers of the first set before it starts any.
func (f fixture) restartFirstSet(stop func(server int)) {
	for server := range serverCount {
		stop(server)
	}
	for server := range serverCount {
		f.Restart(server)
	}
	time.Sleep(20 * time.Second)
}

func TestQuotaHoldsAfterAllServersStartDuringAnOutage(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		keys := f.stopSecondSet()
		f.restartFirstSet(f.Crash)
		assert.ErrorIs(t, f.putObject(0, keys[0], 2*quotaBytes), quota.ErrExceeded)
		require.NoError(t, f.putObject(1, keys[1], quotaBytes*3/4))
		f.restartFirstSet(f.Stop)
		assert.Error(t, f.putObject(2, keys[2], quotaBytes/2))
		assert.NoError(t, f.putObject(3, keys[3], quotaBytes/4))
	})
}

func TestRemovedQuotaDoesNotReturnFromTheDisks(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		const absentServer = serverCount - 1
		time.Sleep(10 * time.Second)
		f.Stop(absentServer)
		_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket})
		require.NoError(t, err)
		f.Restart(absentServer)
		keys := f.stopSecondSet()
		f.restartFirstSet(f.Stop)
		assert.NoError(t, f.putObject(absentServer, keys[0], 2*quotaBytes))
	})
}

func TestNewestQuotaAppliesAfterAllServersStartDuringAnOutage(t *testing.T) {
	for name, change := range map[string]struct {
		oldBytes, newBytes *int64
		expected           error
	}{
		"removed": {oldBytes: new(int64(quotaBytes))},
		"raised":  {oldBytes: new(int64(quotaBytes)), newBytes: new(int64(8 * quotaBytes))},
		"lowered": {oldBytes: new(int64(4 * quotaBytes)), newBytes: new(int64(quotaBytes)), expected: quota.ErrExceeded},
		"added":   {newBytes: new(int64(quotaBytes)), expected: quota.ErrExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			runQuotaTest(t, func(t *testing.T, f fixture) {
				const absentServer = serverCount - 1
				added := f.AddServers(serverCount, 1)
				f.WaitUntilSettled()
				key := "key"
				for f.Nodes[0].Objects.LocateObject(bucket, key).Set != 0 {
					key += "x"
				}
				changeQuota := func(maxBytes *int64) {
					_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: maxBytes})
					require.NoError(t, err)
					time.Sleep(10 * time.Second)
				}
				changeQuota(change.oldBytes)
				f.Stop(absentServer)
				changeQuota(change.newBytes)
				for _, server := range append(added, 0, 1, 2) {
					f.Stop(server)
				}
				for _, server := range []int{absentServer, 0, 1, 2} {
					f.Restart(server)
					time.Sleep(3 * time.Second)
				}
				time.Sleep(20 * time.Second)
				for gateway := range serverCount {
					assert.ErrorIs(t, f.putObject(gateway, key, quotaBytes+1), change.expected, "gateway=%d", gateway)
				}
			})
		})
	}
}

func TestServerThatMissedANewQuotaInheritsItDuringAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		oldBytes     *int64
		restartPeers []int
	}{"added": {}, "lowered": {oldBytes: new(int64(1 << 40))}, "restarted peers": {restartPeers: []int{0, 1, 2}}} {
		t.Run(name, func(t *testing.T) {
			runQuotaTest(t, func(t *testing.T, f fixture) {
				const pausedServer = serverCount - 1
				setQuota := func(maxBytes *int64) {
					_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: maxBytes})
					require.NoError(t, err)
					time.Sleep(10 * time.Second)
				}
				setQuota(test.oldBytes)
				added := f.AddServers(serverCount, 1)
				f.WaitUntilSettled()
				f.Network.Pause(f.Address(pausedServer))
				time.Sleep(10 * time.Second)
				setQuota(new(int64(quotaBytes)))
				for _, server := range append(added, test.restartPeers...) {
					f.Stop(server)
				}
				f.Network.Resume(f.Address(pausedServer))
				for _, server := range test.restartPeers {
					f.Restart(server)
				}
				time.Sleep(20 * time.Second)
				_, _, err := f.Nodes[pausedServer].Quotas.AdmitWrite(t.Context(), bucket, quotaBytes+1)
				require.ErrorIs(t, err, quota.ErrExceeded)
			})
		})
	}
}

func TestUnchangedQuotaIsNotStoredAgain(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		_, err := f.Nodes[0].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: bucket, QuotaBytes: new(int64(quotaBytes))})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		store := f.Nodes[0].Replicas.Store(0)
		stored := store.State("quota-ledgers")
		require.NotEmpty(t, stored)
		time.Sleep(20 * time.Second)
		require.Equal(t, stored, store.State("quota-ledgers"))
	})
}

func TestRetiredServersNeitherCoordinateNorMissAQuota(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		added := f.AddServers(serverCount, 1)
		f.WaitUntilSettled()
		require.NoError(t, f.RemoveServers(0, 1, 2, 3))
		f.WaitUntilSettled()
		for index := range 20 {
			assert.Contains(t, added, f.Nodes[index%len(f.Nodes)].Quotas.SelectCoordinator(fmt.Sprint(index)))
		}
		require.NoError(t, f.Nodes[added[0]].Buckets.CreateBucket(t.Context(), "other"))
		_, err := f.Nodes[added[0]].Admin.SetQuota(t.Context(), admin.QuotaRequest{Bucket: "other", QuotaBytes: new(int64(1))})
		require.NoError(t, err)
		for _, node := range f.Nodes {
			_, _, err := node.Quotas.AdmitWrite(t.Context(), "other", 2)
			assert.ErrorIs(t, err, quota.ErrExceeded)
		}
	})
}

func TestPartsOfADeletedBucketUseNoQuota(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		node := f.Nodes[0]
		uploadPart := func(size int) recordname.UploadRef {
			upload, err := node.Uploads.CreateUpload(t.Context(), multipart.CreateUploadRequest{Bucket: bucket, Key: "upload"})
			require.NoError(t, err)
			body := object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: int64(size)}
			_, err = node.Uploads.PutPart(t.Context(), upload.UploadRef, 1, body)
			require.NoError(t, err)
			return upload.UploadRef
		}
		uploadPart(quotaBytes / 2)
		require.NoError(t, node.Buckets.DeleteBucket(t.Context(), bucket))
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), bucket))
		openUpload := uploadPart(quotaBytes / 4)
		require.NoError(t, f.putObject(1, "new", quotaBytes*3/4))
		assert.ErrorIs(t, f.putObject(1, "excess", quotaBytes/4), quota.ErrExceeded)
		assert.NoError(t, node.Uploads.AbortUpload(t.Context(), openUpload))
	})
}

func TestServerInUseAppliesAnUnannouncedQuotaWithinTheBoundOfAConfiguration(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		_, _, err := f.Nodes[1].Configurations.GetAccess(t.Context(), bucket)
		require.NoError(t, err)
		for round := range int64(8) {
			require.NoError(t, f.Nodes[0].Buckets.SetQuota(t.Context(), bucket, new(1000+round)))
			time.Sleep(bucketconfig.MaxAge)
			assert.Equal(t, 1000+round, f.Nodes[1].Quotas.GetLimit(bucket))
		}
	})
}

func TestOlderPollDoesNotRestoreAQuota(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, f fixture) {
		_, _, err := f.Nodes[1].Configurations.GetAccess(t.Context(), bucket)
		require.NoError(t, err)
		for round := range int64(8) {
			f.setQuota(1000 + round)
			for range 110 {
				limits, _, err := f.Nodes[1].Configurations.ListQuotas(t.Context(), false)
				require.NoError(t, err)
				require.Equal(t, 1000+round, limits[bucket])
				_, err = f.Nodes[2].Configurations.ListRevisions(t.Context(), recordname.KindCORS) // The watcher then has a recent scan to share.
				require.NoError(t, err)
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
}
