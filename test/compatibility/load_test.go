package compatibility_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/test/cluster"
	"skerry/test/history"
)

const (
	loadBucket      = "load"
	loadClientCount = 4
	loadKeyCount    = 32
	requestInterval = 20 * time.Millisecond
	// requestsPerStep is the least number of requests between two steps of a procedure.
	requestsPerStep = 40
)

// load sends requests without retries, and fails the test if one fails or the history is not
// linearizable. Like a load balancer, it avoids a server that is being restarted.
type load struct {
	t        *testing.T
	cluster  *cluster.Cluster
	recorder *history.Recorder
	// A request holds its server's lock for reading, and a restart holds it for writing.
	serverLocks  []sync.RWMutex
	requestCount atomic.Int64
	stopClients  func()
}

func startLoad(t *testing.T, c *cluster.Cluster, key config.Credentials, prefix string) *load {
	l := &load{
		t:       t,
		cluster: c,
		recorder: history.NewRecorder(history.Options{
			Endpoints: c.Endpoints, AccessKey: key.AccessKey, SecretKey: key.SecretKey,
			Bucket: loadBucket, Prefix: prefix, Timeout: time.Minute,
		}),
		serverLocks: make([]sync.RWMutex, len(c.Endpoints)),
	}
	setupContext, cancelSetup := context.WithTimeout(t.Context(), time.Minute)
	defer cancelSetup()
	require.NoError(t, l.recorder.CreateBucket(setupContext))

	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for index := range loadClientCount {
		clients.Go(func() { l.sendRequests(ctx, rand.New(rand.NewPCG(1, uint64(index)))) })
	}
	l.stopClients = func() {
		cancel()
		clients.Wait()
		l.recorder.Close()
	}
	t.Cleanup(l.stopClients)
	l.waitForRequests()
	return l
}

func (l *load) sendRequests(ctx context.Context, random *rand.Rand) {
	for clock.Sleep(ctx, requestInterval) {
		if !assert.NoError(l.t, l.sendRandomRequest(random)) {
			return
		}
	}
}

func (l *load) sendRandomRequest(random *rand.Rand) error {
	server := random.IntN(len(l.serverLocks))
	if !l.serverLocks[server].TryRLock() {
		return nil
	}
	defer l.serverLocks[server].RUnlock()
	sequence := l.requestCount.Add(1)

	write := history.Write{Key: history.FormatSharedKey(random.IntN(loadKeyCount))}
	// Sizes are inline, in an extent with logged shards, or in one with large shards.
	write.Size = []int{100, 100, 5000, 5000, 5000, 70_000, 200_000, 2 << 20}[random.IntN(8)]
	write.IsMultipart = random.IntN(8) == 0
	var op *history.Operation
	switch percentile := random.IntN(100); {
	case percentile < 55:
		op = l.recorder.Get(server, write.Key)
	case percentile < 60:
		op = l.recorder.Delete(server, write.Key, 0)
	case percentile < 70:
		// No overwrite conceals the loss of this key.
		write.Key = fmt.Sprintf("once/%d", sequence)
		write.Condition = history.Condition{IfAbsent: true}
		fallthrough
	default:
		op = l.recorder.Put(server, write)
	}
	if !op.IsAnswered() {
		return fmt.Errorf("request failed at %v: %v", time.Now(), op)
	}
	return nil
}

func (l *load) waitForRequests() {
	l.t.Helper()
	expected := l.requestCount.Load() + requestsPerStep
	l.cluster.WaitUntil(time.Minute, func() error {
		require.False(l.t, l.t.Failed())
		if actual := l.requestCount.Load(); actual < expected {
			return fmt.Errorf("requestCount=%d, expected %d", actual, expected)
		}
		return nil
	})
}

// restartServers follows the documented rolling restart.
func (l *load) restartServers(servers ...int) {
	l.t.Helper()
	for _, server := range servers {
		l.restartServer(server, func() {})
	}
}

func (l *load) restartServer(server int, whileStopped func()) {
	l.t.Helper()
	l.serverLocks[server].Lock()
	defer l.serverLocks[server].Unlock()
	runCommand(l.t, l.cluster, "can-stop", topology.FormatServerName(server), "--wait", "50s")
	l.cluster.Stop(server)
	whileStopped()
	l.cluster.Start(server)
	runCommand(l.t, l.cluster, "status", "--wait-healthy", "50s")
	l.cluster.WaitUntilReady()
	l.waitForRequests()
}

// verifyHistory ends the load, reads every key back and checks all answers.
func (l *load) verifyHistory() {
	l.t.Helper()
	l.waitForRequests()
	l.stopClients()
	l.readBack()
}

func (l *load) readBack() {
	l.t.Helper()
	defer l.recorder.Close()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	require.NoError(l.t, l.recorder.ReadBack(ctx))
	require.NoError(l.t, l.recorder.Check())
	l.t.Log(l.recorder.FormatSummary())
}
