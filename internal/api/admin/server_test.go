package admin_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/sigv4"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const bucket = "bucket"

// runWithCluster passes the service of server0 in one set of 8 disks.
func runWithCluster(t *testing.T, test func(*testing.T, *testnode.Cluster, *admin.CommandServer)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{})
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
		test(t, c, c.Nodes[0].Admin)
	})
}

func makeBody(size int) object.Body {
	return object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: int64(size)}
}

func putObject(t *testing.T, c *testnode.Cluster, key string, size int) {
	_, err := c.Nodes[0].Objects.PutObject(t.Context(), object.PutRequest{Bucket: bucket, Key: key, Body: makeBody(size)})
	require.NoError(t, err)
}

func requireAllShards(t *testing.T, service *admin.CommandServer, key string, extentCount int) {
	t.Helper()
	location, err := service.LocateObject(t.Context(), admin.LocateRequest{Bucket: bucket, Key: key, Verify: true})
	require.NoError(t, err)
	for _, disk := range location.Disks {
		require.Equal(t, admin.ShardIntact, disk.State, "key=%s, position=%d", key, disk.Position)
	}
	require.Len(t, location.Extents, extentCount)
	for _, extent := range location.Extents {
		require.Equal(t, slices.Repeat([]admin.ShardState{admin.ShardIntact}, 8), extent.Shards)
	}
}

func TestHealthyImpliesFullRedundancy(t *testing.T) {
	for name, disrupt := range map[string]func(c *testnode.Cluster, write func()){
		"replacement": func(c *testnode.Cluster, write func()) {
			write()
			c.ReplaceDisk(3, 0)
		},
		"crash": func(c *testnode.Cluster, write func()) {
			c.Crash(3)
			write()
			c.Restart(3)
		},
		"partition": func(c *testnode.Cluster, write func()) {
			c.Network.Pause(c.Address(3))
			time.Sleep(10 * time.Second)
			write()
			c.Network.Resume(c.Address(3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
				disrupt(c, func() {
					putObject(t, c, "large", 2<<20)
					putObject(t, c, "small", 1000)
				})
				c.WaitUntilHealthy()
				requireAllShards(t, service, "small", 0)
				requireAllShards(t, service, "large", 1)
			})
		})
	}
}

func TestStatusAttributesACorruptExtentToItsDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		putObject(t, c, "large", 4<<20)
		for index := range 16 {
			directory := fmt.Sprintf("%s/extents/%x/", testnode.DiskPath(0), index)
			names, err := c.FS(3).List(directory)
			require.NoError(t, err)
			for _, name := range names {
				file, err := c.FS(3).OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("corrupt"), 100)
				require.NoError(t, errors.Join(err, file.Close()))
			}
		}
		_, err := service.LocateObject(t.Context(), admin.LocateRequest{Bucket: bucket, Key: "large", Verify: true})
		require.NoError(t, err)
		for disk := range service.GetStatus(t.Context()).AllDisks() {
			assert.Equal(t, disk.Server == "server3", disk.CorruptCount > 0, "server=%s", disk.Server)
		}
	})
}

func TestStatusDoesNotWaitForAPausedServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		c.Network.Pause(c.Address(5))
		start := time.Now()
		status := service.GetStatus(t.Context())
		assert.Less(t, time.Since(start), time.Second, "virtual time")
		assert.Equal(t, health.Degraded, status.State)
		assert.Equal(t, health.ServerUnreachable, status.Servers[5].State)
		// Each server detects the pause by its own pings, which takes over 600 ms on an idle connection.
		time.Sleep(time.Until(start.Add(time.Second)))
		for _, link := range service.ListPeers(t.Context()).Links {
			assert.Equal(t, link.Peer != "server5", link.Responsive, "%s to %s", link.Server, link.Peer)
		}
	})
}

func TestStatusRetriesOnlyAfterALongStall(t *testing.T) {
	for stallDuration, expectsRetries := range map[time.Duration]bool{time.Millisecond: false, 10 * time.Second: true} {
		t.Run(stallDuration.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
				c.Network.Pause(c.Address(5))
				stalls := c.Nodes[0].Transport.Clock().Stalls()
				stalls.AdvanceTo(stalls.Now() + stallDuration)
				start := time.Now()
				status := service.GetStatus(t.Context())
				elapsed := time.Since(start)
				assert.Equal(t, expectsRetries, elapsed >= 2*time.Second, "elapsed=%v", elapsed)
				assert.Equal(t, health.ServerUnreachable, status.Servers[5].State)
			})
		})
	}
}

func TestReadinessDoesNotWaitForAPausedServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		c.Network.Pause(c.Address(5))
		start := time.Now()
		require.NoError(t, service.CheckReadiness())
		assert.Less(t, time.Since(start), 50*time.Millisecond, "virtual time")
	})
}

func TestOnlyAServerThatIsCutOffFromAGroupIsNotReady(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 32})
		nearGroup := c.Topology.ListGroups()[0]
		farGroup := c.Topology.ListGroups()[1]
		cutOff := func(server int) {
			for _, peer := range farGroup {
				c.Network.SetBlackhole(c.Address(server), c.Address(peer), true)
				c.Network.SetBlackhole(c.Address(peer), c.Address(server), true)
			}
		}
		checkReadiness := func(server int) error {
			start := time.Now()
			defer func() { assert.Less(t, time.Since(start), 300*time.Millisecond, "virtual time") }()
			return c.Nodes[server].Admin.CheckReadiness()
		}
		for server := range c.Nodes {
			require.NoError(t, checkReadiness(server))
		}
		cutOff(nearGroup[0])
		for range 5 {
			time.Sleep(400 * time.Millisecond)
			_ = checkReadiness(nearGroup[0])
			require.NoError(t, checkReadiness(nearGroup[1]))
			require.NoError(t, checkReadiness(farGroup[0]))
		}
		require.ErrorContains(t, checkReadiness(nearGroup[0]), "1 of 2 sets, and most of its peers reach more")

		requireReadyFor := func(duration time.Duration) {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(50 * time.Millisecond) {
				require.NoError(t, checkReadiness(nearGroup[1]), "no server is better off")
			}
		}
		for _, server := range nearGroup {
			cutOff(server)
		}
		requireReadyFor(2 * time.Second)
		c.Network.ClearFaults()
		requireReadyFor(2 * time.Second)
		require.NoError(t, checkReadiness(nearGroup[0]))
	})
}

func TestReadinessFollowsQuorumAndDrain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		c.Stop(6)
		c.Stop(7)
		require.NoError(t, service.CheckReadiness())
		c.Stop(5)
		time.Sleep(time.Second)
		require.ErrorContains(t, service.CheckReadiness(), "0 of 1 sets")
		assert.Equal(t, health.Unavailable, c.GetStatus().State)
		c.Restart(5)
		time.Sleep(10 * time.Second)
		require.NoError(t, service.CheckReadiness())
		service.StartDraining(t.Context())
		assert.ErrorContains(t, service.CheckReadiness(), "draining")
	})
}

func TestReplaceDiskWaitsForAStartingServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		request := admin.DiskRequest{Server: "server4", Path: testnode.DiskPath(0)}
		c.Stop(4)
		require.NoError(t, c.FS(4).RemoveAll(request.Path))
		time.Sleep(time.Second)
		_, err := service.ReplaceDisk(t.Context(), request)
		require.ErrorContains(t, err, "server4 must be running")

		result := make(chan error)
		go func() {
			_, err := service.ReplaceDisk(t.Context(), request)
			result <- err
		}()
		time.Sleep(time.Second)
		c.Restart(4)
		require.NoError(t, <-result)
		c.WaitUntilHealthy()
	})
}

func TestDeclareLostNeedsADiskOutOfService(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		request := admin.DiskRequest{Server: "server4", Path: testnode.DiskPath(0)}
		_, err := service.DeclareLost(t.Context(), request)
		require.ErrorIs(t, err, admin.ErrInvalidRequest)

		c.Stop(4)
		report, err := service.DeclareLost(t.Context(), request)
		require.NoError(t, err)
		assert.Equal(t, 7, report.RecordedCount)
		assert.True(t, c.Nodes[1].Replicas.View(0).State().Incarnations[4].IsLost())
	})
}

func TestLockIsListedAtItsHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		time.Sleep(time.Second)
		putObject(t, c, "manifest", 10)
		location, locateErr := service.LocateObject(t.Context(), admin.LocateRequest{Bucket: bucket, Key: "manifest"})
		report, listErr := service.ListLocks(t.Context(), admin.LockRequest{Limit: 10})
		require.NoError(t, errors.Join(locateErr, listErr))
		index := slices.IndexFunc(report.Locks, func(lock admin.Lock) bool { return lock.Key == "manifest" })
		require.GreaterOrEqual(t, index, 0)
		assert.Equal(t, location.Holder, report.Locks[index].Holder)
		assert.Equal(t, "write", report.Locks[index].Mode)
	})
}

func TestMeasureUploads(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		node := c.Nodes[1]
		for _, size := range []int{1000, 234} {
			upload, err := node.Uploads.CreateUpload(t.Context(), multipart.CreateUploadRequest{Bucket: bucket, Key: "key"})
			require.NoError(t, err)
			_, err = node.Uploads.PutPart(t.Context(), upload.UploadRef, 1, makeBody(size))
			require.NoError(t, err)
		}
		report, err := service.MeasureUploads(t.Context())
		require.NoError(t, err)
		assert.Equal(t, 2, report.UploadCount)
		assert.EqualValues(t, 1234, report.Bytes)
	})
}

func TestThrottleReachesEveryServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		c.Stop(2)
		limits := pace.Limits{MinDutyCycle: 0.3, MaxDutyCycle: 0.4}
		report, err := service.SetThrottle(t.Context(), limits)
		require.NoError(t, err)
		require.Len(t, report.Failures, 1)
		assert.Equal(t, "server2", report.Failures[0].Server)
		assert.Equal(t, limits, c.Nodes[7].Pacer.Status().Limits)
	})
}

func TestRoutesRequireAnAdminKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *testnode.Cluster, service *admin.CommandServer) {
		routes := http.NewServeMux()
		service.RegisterRoutes(routes)
		writer, err := service.CreateKey(t.Context(), admin.KeyRequest{Role: "read-write"})
		require.NoError(t, err)
		useBasic := func(id, secret string) func(*http.Request) {
			return func(r *http.Request) { r.SetBasicAuth(id, secret) }
		}
		signBody := func(body string) func(*http.Request) {
			return func(r *http.Request) {
				sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion).Sign(r, sigv4.HashPayload([]byte(body)))
			}
		}
		useNothing, useRoot := func(*http.Request) {}, useBasic(testnode.AccessKey, testnode.SecretKey)
		sendCrossSite := func(r *http.Request) {
			useRoot(r)
			r.Header.Set("Sec-Fetch-Site", "cross-site")
		}
		for index, test := range []struct {
			method, path, body string
			authorize          func(*http.Request)
			expected           int
		}{
			{"GET", admin.LivePath, "", useNothing, 200},
			{"GET", admin.ReadyPath, "", useNothing, 200},
			{"GET", "/-/admin/status", "", useNothing, 401},
			{"GET", "/-/admin/pprof/heap", "", useNothing, 401},
			{"GET", "/-/other", "", useNothing, 401},
			{"GET", "/-/admin/status", "", useBasic(testnode.AccessKey, "wrong"), 401},
			{"GET", "/-/admin/status", "", useBasic("unknown", ""), 401},
			{"GET", "/-/admin/status", "", useBasic(writer.AccessKey, writer.SecretKey), 403},
			{"GET", "/-/admin/status", "", useRoot, 200},
			{"GET", "/-/admin/pprof/heap", "", useRoot, 200},
			{"GET", "/-/admin/locks?limit=-1", "", useRoot, 400},
			{"POST", "/-/admin/heal/sweep", `{}`, signBody(`{}`), 200},
			{"POST", "/-/admin/heal/sweep", `{"sets":[0]}`, signBody(`{}`), 401},
			{"POST", "/-/admin/heal/sweep", `{}`, sendCrossSite, 403},
			{"POST", "/-/admin/heal/sweep", `{"sets":[1]}`, useRoot, 400},
			{"POST", "/-/admin/heal/sweep", `{"unknown":1}`, useRoot, 400},
			{"POST", "/-/admin/heal/sweep", `{"bucket":"absent"}`, useRoot, 404},
		} {
			request, response := httptest.NewRequest(test.method, test.path, strings.NewReader(test.body)), httptest.NewRecorder()
			test.authorize(request)
			routes.ServeHTTP(response, request)
			assert.Equal(t, test.expected, response.Code, "case index=%d, path=%s", index, test.path)
		}
	})
}
