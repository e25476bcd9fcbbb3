package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/adminclient"
	"skerry/internal/config"
	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
	"skerry/test/history"
)

const (
	bucket = "faults"
	// recoveryTimeout detects a stall. It is not a latency target.
	recoveryTimeout = 2 * time.Minute
	inlineSize      = 4 << 10
	extentSize      = 2 << 20
)

func TestMain(m *testing.M) { cluster.Main(m) }

// fixture is a cluster of server processes and the history of its clients.
type fixture struct {
	*testing.T
	*cluster.Cluster
	config   *config.Config
	admin    *adminclient.Client
	recorder *history.Recorder
}

func startFixture(t *testing.T, options cluster.Options, requestTimeout time.Duration) *fixture {
	t.Helper()
	t.Parallel()
	return startSerialFixture(t, options, requestTimeout)
}

// startSerialFixture starts a cluster whose clients disconnect after requestTimeout.
// Its history is checked when the test ends.
func startSerialFixture(t *testing.T, options cluster.Options, requestTimeout time.Duration) *fixture {
	t.Helper()
	f := &fixture{T: t, Cluster: cluster.New(t, options)}
	var err error
	f.config, err = config.Load(f.ConfigFile)
	require.NoError(t, err)
	f.admin, err = adminclient.NewClient(f.config)
	require.NoError(t, err)
	f.recorder = history.NewRecorder(history.Options{
		Endpoints: f.Endpoints, AccessKey: f.AccessKey, SecretKey: f.SecretKey, Bucket: bucket, Timeout: requestTimeout,
	})
	// Its removal is a cleanup, which must be registered first to run after saveLogs.
	artifactDirectory := t.ArtifactDir()
	t.Cleanup(func() {
		f.admin.Close()
		f.recorder.Close()
		t.Log(f.recorder.FormatSummary())
		assert.NoError(t, f.recorder.Check())
		f.saveLogs(artifactDirectory)
	})
	require.NoError(t, f.recorder.CreateBucket(newRecoveryContext(f.T)))
	return f
}

// saveLogs copies the server logs to artifactDirectory, which `go test -artifacts` keeps.
func (f *fixture) saveLogs(artifactDirectory string) {
	for _, server := range f.ListServers() {
		log, err := os.ReadFile(f.LogPath(server))
		require.NoError(f, err)
		require.NoError(f, os.WriteFile(filepath.Join(artifactDirectory, filepath.Base(f.LogPath(server))), log, 0o600))
	}
}

// startOneSet starts one set of 8 disks with parity 2, whose clients wait for every response.
func startOneSet(t *testing.T) *fixture {
	t.Helper()
	return startFixture(t, cluster.Options{ServerCount: 8}, recoveryTimeout)
}

func newRecoveryContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startTasks runs taskCount tasks until stop is called or the test ends. stop waits for them.
func startTasks(t *testing.T, taskCount int, task func(ctx context.Context, index int)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	for index := range taskCount {
		tasks.Go(func() { task(ctx, index) })
	}
	stop = func() {
		cancel()
		tasks.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// sendConcurrently returns the results of requestCount concurrent calls of send.
func sendConcurrently(requestCount int, send func(index int) *history.Operation) []*history.Operation {
	operations := make([]*history.Operation, requestCount)
	var requests sync.WaitGroup
	for index := range operations {
		requests.Go(func() { operations[index] = send(index) })
	}
	requests.Wait()
	return operations
}

func (f *fixture) startWorkload(workload history.Workload) (stop func()) {
	return startTasks(f.T, 1, func(ctx context.Context, _ int) { f.recorder.RunWorkload(ctx, workload) })
}

func (f *fixture) requireOutcome(expected history.Outcome, operations ...*history.Operation) {
	f.Helper()
	for _, op := range operations {
		require.Equal(f, expected, op.Outcome, "%v", op)
		require.True(f, expected != history.Succeeded || op.IsAnswered(), "%v", op)
	}
}

// putObject retries until a write is acknowledged.
func (f *fixture) putObject(server int, key string, size int) (op *history.Operation) {
	f.Helper()
	f.WaitUntil(recoveryTimeout, func() error {
		op = f.recorder.Put(server, history.Write{Key: key, Size: size})
		return op.Err
	})
	return op
}

// listWrites returns the writes of key with the given outcome that were sent after startTime.
func (f *fixture) listWrites(key string, outcome history.Outcome, startTime time.Time) []*history.Operation {
	return slices.DeleteFunc(f.recorder.ListOperations(key), func(op *history.Operation) bool {
		return !op.IsWrite() || op.Outcome != outcome || op.Call < startTime.Sub(f.recorder.StartTime)
	})
}

// waitForWrites waits until background clients have sent writeCount more writes of key that were acknowledged.
func (f *fixture) waitForWrites(key string, writeCount int) {
	f.Helper()
	startTime := time.Now()
	f.WaitUntil(recoveryTimeout, func() error {
		if actual := len(f.listWrites(key, history.Succeeded, startTime)); actual < writeCount {
			return fmt.Errorf("key=%q has %d new acknowledged writes, expected %d", key, actual, writeCount)
		}
		return nil
	})
}

func (f *fixture) readBack() {
	f.Helper()
	require.NoError(f, f.recorder.ReadBack(newRecoveryContext(f.T)))
}

func (f *fixture) waitUntilHealthy() {
	f.Helper()
	f.WaitUntil(recoveryTimeout, func() error {
		status, err := f.admin.GetStatus(f.Context())
		if err == nil && (status.State != health.Healthy || status.Healing.PendingSweeps > 0) {
			return fmt.Errorf("state=%s healing=%+v", status.State, status.Healing)
		}
		return err
	})
}

// locateObject returns the result of `skerry locate --verify`.
func (f *fixture) locateObject(key string) (location admin.ObjectLocation) {
	f.Helper()
	f.WaitUntil(recoveryTimeout, func() (err error) {
		location, err = f.admin.LocateObject(f.Context(), admin.LocateRequest{Bucket: bucket, Key: key, Verify: true})
		return err
	})
	return location
}

func (f *fixture) findHolder(key string) int {
	f.Helper()
	holder, err := f.config.FindServer(f.locateObject(key).Holder)
	require.NoError(f, err)
	return holder
}

func (f *fixture) checkShards(key string) error { return checkRedundancy(f.locateObject(key)) }

// checkRedundancy returns an error if a disk lacks an intact shard of a committed object.
func checkRedundancy(location admin.ObjectLocation) error {
	if !location.Committed || location.Deleted {
		return nil
	}
	var states []admin.ShardState
	for _, recordCopy := range location.Disks {
		states = append(states, recordCopy.State)
	}
	for _, extent := range location.Extents {
		states = append(states, extent.Shards...)
	}
	if location.ExtentsError != "" || slices.ContainsFunc(states, func(s admin.ShardState) bool { return s != admin.ShardIntact }) {
		return fmt.Errorf("object lacks full redundancy: %+v", location)
	}
	return nil
}

func (f *fixture) listServersExcept(excluded ...int) []int {
	return slices.DeleteFunc(f.ListServers(), func(server int) bool { return slices.Contains(excluded, server) })
}

// pauseAndWait returns once every thread of server has stopped.
func (f *fixture) pauseAndWait(server int) {
	f.Helper()
	f.Pause(server)
	f.WaitUntilStopped(server)
}

func formatKeys(prefix string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// findKeyOfHolder returns a key that starts with prefix and whose requests go to holder.
func (f *fixture) findKeyOfHolder(prefix string, holder int) (key string) {
	f.Helper()
	for key = prefix; f.findHolder(key) != holder; {
		key += "-"
	}
	return key
}

// requireRevisionEverywhere requires that every server returns the result of each of writes.
func (f *fixture) requireRevisionEverywhere(writes ...*history.Operation) {
	f.Helper()
	for _, write := range writes {
		for _, server := range f.ListServers() {
			actual := f.recorder.Get(server, write.Key)
			require.NoError(f, actual.Err)
			require.Equal(f, write.ETag, actual.ETag, "%v", actual)
		}
	}
}
