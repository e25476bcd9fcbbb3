package admin_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/extent/localshard"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

var auditSeedCount = flag.Int("audit-seeds", 3, "number of seeds of TestHealthyIsTrueUnderRandomFaults")

// audit writes through server0, which never stops, and compares each state healthy with the disks.
type audit struct {
	t       *testing.T
	cluster *testnode.Cluster
	gateway *server.Node
	random  *rand.Rand

	mutex        sync.Mutex
	etags        map[string]string // the latest acknowledged ETag of each record; later ones sort higher
	largeObjects []string
}

func TestHealthyIsTrueUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*auditSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testnode.Cluster, _ *admin.CommandServer) {
				a := &audit{t: t, cluster: c, gateway: c.Nodes[0], random: rand.New(rand.NewPCG(seed, 0)), etags: map[string]string{}}
				ctx, stopWriters := context.WithCancel(t.Context())
				var writers sync.WaitGroup
				defer writers.Wait()
				defer stopWriters()
				writers.Go(func() { a.writeRecords(ctx, 20*time.Millisecond, 1) })
				writers.Go(func() { a.writeRecords(ctx, 150*time.Millisecond, 100) })
				writers.Go(func() { a.writeLargeObjects(ctx) })
				for range 8 {
					a.runFault()
				}
			})
		})
	}
}

func (a *audit) writeRecords(ctx context.Context, interval time.Duration, keyCount int) {
	for index := 0; clock.Sleep(ctx, interval); index++ {
		key := record.Key{Name: fmt.Sprintf("Record%dOf%d", index%keyCount, keyCount)}
		etag := fmt.Sprintf("%08d", index)
		if _, err := a.gateway.Records.Write(ctx, key, record.Write{ETag: etag, Data: []byte("text")}); err == nil {
			a.mutex.Lock()
			a.etags[key.Name] = etag
			a.mutex.Unlock()
		}
	}
}

func (a *audit) writeLargeObjects(ctx context.Context) {
	for index := 0; clock.Sleep(ctx, time.Second); index++ {
		request := object.PutRequest{Bucket: bucket, Key: fmt.Sprint(index), Body: makeBody(object.MaxInlineBytes + 1)}
		if _, err := a.gateway.Objects.PutObject(ctx, request); err == nil {
			a.mutex.Lock()
			a.largeObjects = append(a.largeObjects, request.Key)
			a.mutex.Unlock()
		}
	}
}

// runFault audits the status throughout one fault and the recovery from it.
func (a *audit) runFault() {
	a.cluster.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond, Jitter: time.Millisecond})
	endFault := a.injectFault()
	for deadline := time.Now().Add(20 * time.Millisecond << a.random.IntN(9)); time.Now().Before(deadline); {
		a.checkStatus()
	}
	endFault()
	for deadline := time.Now().Add(time.Minute); !a.checkStatus(); {
		require.True(a.t, time.Now().Before(deadline), "the cluster does not become healthy")
	}
}

func (a *audit) injectFault() (end func()) {
	c := a.cluster
	target := 1 + a.random.IntN(len(c.Nodes)-1)
	peer := (target + 1 + a.random.IntN(len(c.Nodes)-1)) % len(c.Nodes)
	if holder := a.gateway.Records.FindHolder(record.Key{Name: "Record0Of1"}); holder != target && a.random.IntN(2) == 0 {
		peer = holder
	}
	kind := []string{"pause", "cut", "delay", "reset", "crash", "replace"}[a.random.IntN(6)]
	a.t.Logf("fault=%s target=%d peer=%d", kind, target, peer)
	switch kind {
	case "pause":
		c.Network.Pause(c.Address(target))
	case "cut":
		c.Network.SetBlackhole(c.Address(peer), c.Address(target), true)
	case "delay":
		c.Network.SetLink(c.Address(peer), c.Address(target), memnet.Link{Delay: 700 * time.Millisecond})
		return func() { c.Network.SetLink(c.Address(peer), c.Address(target), memnet.Link{}) }
	case "reset":
		c.Network.ResetConnections(c.Address(peer), c.Address(target))
	case "crash":
		c.Crash(target)
		return func() { c.Restart(target) }
	case "replace":
		c.ReplaceDisk(target, 0)
	}
	return c.Network.ClearFaults
}

// checkStatus asks a random server. If that says healthy, every disk must
// hold each write that was acknowledged before the question.
func (a *audit) checkStatus() (isHealthy bool) {
	time.Sleep(time.Duration(1+a.random.IntN(100)) * time.Millisecond)
	a.mutex.Lock()
	etags := maps.Clone(a.etags)
	largeObjects := a.largeObjects
	a.mutex.Unlock()
	reporter := a.cluster.Nodes[a.random.IntN(len(a.cluster.Nodes))]
	if reporter == nil || reporter.Admin.GetStatus(a.t.Context()).State != health.Healthy {
		return false
	}
	for index, node := range a.cluster.Nodes {
		for name, etag := range etags {
			stored, err := record.ParseValue(a.getNewestRecord(index, name))
			require.NoError(a.t, err)
			require.GreaterOrEqual(a.t, stored.ETag, etag, "server=%d has an old version of key=%q", index, name)
		}
		for _, key := range largeObjects {
			a.getNewestRecord(index, node.Objects.LocateObject(bucket, key).Name)
		}
	}
	for _, key := range largeObjects {
		a.checkExtents(a.gateway.Objects.LocateObject(bucket, key).Name)
	}
	return true
}

func (a *audit) getNewestRecord(server int, name string) revisioned.Record {
	records, err := a.cluster.Nodes[server].Replicas.Store(0).Get(name)
	require.NoError(a.t, err)
	require.NotEmpty(a.t, records, "server=%d lacks key=%q", server, name)
	newest := records[len(records)-1]
	require.Zero(a.t, newest.Flags&revisioned.NoShard, "server=%d lacks the shard of key=%q", server, name)
	return newest
}

func (a *audit) checkExtents(name string) {
	value, err := record.ParseValue(a.getNewestRecord(0, name))
	require.NoError(a.t, err)
	extents, err := codec.ListExtents(name, value)
	require.NoError(a.t, err)
	require.Len(a.t, extents, 1)
	for index, node := range a.cluster.Nodes {
		_, err := localshard.Disk{Store: node.Replicas.Store(0), Set: node.Replicas.Sets().Get(0)}.VerifyShard(a.t.Context(), extents[0], func(context.Context, time.Duration) {})
		require.NoError(a.t, err, "server=%d lacks the extent shard of key=%q", index, name)
	}
}
