package load

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pack"
	"skerry/internal/server"
	"skerry/internal/testutil/drivemodel"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

var measuresPacks = flag.Bool("load.packs", false, "run TestPackedMediumObjects, which takes minutes for each size")

const (
	// mediumDataBytes fills two packs. The keys have one packer, as if the set held 16 times as much.
	mediumDataBytes = 192 << 20
	// mediumReadRate is 11% of a set's requests at the peak.
	mediumReadRate = 120
	packAge        = 45 * time.Second
)

// mediumObjects is a set of objects of zeros, which take no memory.
type mediumObjects struct {
	*cluster
	sender *client
	sizes  map[string]int
	keys   []string
}

func TestPackedMediumObjects(t *testing.T) {
	if !*measuresPacks {
		t.Skip("needs -load.packs")
	}
	for _, sizesKiB := range [][2]float64{{129, 129}, {256, 256}, {512, 512}, {1024, 1024}, {2048, 2048}, {4096, 4096}, {129, 4096}} {
		t.Run(fmt.Sprintf("%v-%vKiB", sizesKiB[0], sizesKiB[1]), func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 2))
				drawSize := func() int { return int(1024 * sizesKiB[0] * math.Pow(sizesKiB[1]/sizesKiB[0], random.Float64())) }
				m := createMediumObjects(t, drawSize)
				smallKeys := m.createObjects("small", busySet, coldKeyCount)
				m.measureState("unpacked", smallKeys)
				m.waitForPacking()
				rawRatio, seekCount := m.measureState("packed", smallKeys)
				assert.LessOrEqual(t, rawRatio, 1.45)
				maxSeekCount := 1.3
				if sizesKiB[0] > 2048 { // A pack that is not full concatenates its members, so about half of these span two disks.
					maxSeekCount = 1.8
				}
				assert.LessOrEqual(t, seekCount, maxSeekCount)
				// The first round leaves the dead bytes below their limit, and the second exceeds it.
				for _, changedRatio := range []float64{0.08, 0.3} {
					m.changeObjects(random, changedRatio, drawSize)
					m.waitForPacking()
					rawRatio, _ = m.measureState(fmt.Sprintf("%.0f%% changed", 100*changedRatio), nil)
					assert.LessOrEqual(t, rawRatio, 1.45/0.9)
				}
			})
		})
	}
}

func createMediumObjects(t *testing.T, drawSize func() int) *mediumObjects {
	c := &cluster{t: t}
	c.Cluster = testnode.Start(t, testnode.Options{
		ServerCount: serversPerGroup, HasHardDisks: true, IsSparse: true,
		Heal: heal.Settings{GarbageGrace: time.Second, Packs: pack.Policy{MinAge: packAge}},
		Configure: func(options *server.NodeOptions) {
			configuration := *options.Config
			configuration.Memory.ObjectCache, configuration.Memory.ExtentCache = objectCacheBytes, 1
			options.Config = &configuration
		},
	})
	c.Network.SetDefaultLink(memnet.Link{Delay: 100 * time.Microsecond})
	for index := range c.Nodes {
		c.addGateway(index)
	}
	m := &mediumObjects{cluster: c, sender: c.createClient("pipeline"), sizes: map[string]int{}}
	m.sender.gatewayCount = len(c.Nodes)
	require.Equal(t, http.StatusOK, m.sender.sendRequest(request{method: http.MethodPut}).Code)
	for number, totalBytes := 0, 0; totalBytes < mediumDataBytes; number++ {
		key := fmt.Sprint("medium/", number)
		if protocol.FindPartition(busySet, recordname.FormatObject(bucket, key), c.Nodes[0].Sets.Get(busySet).AllPositions()) == 0 {
			m.keys, m.sizes[key] = append(m.keys, key), drawSize()
			totalBytes += m.sizes[key]
		}
	}
	m.putObjects(m.keys)
	return m
}

func (m *mediumObjects) putObjects(keys []string) {
	const concurrency = 4
	m.SetDisksInstant(true)
	defer m.SetDisksInstant(false)
	worker.RunConcurrently(keys, concurrency, func(_ int, key string) {
		assert.Equal(m.t, http.StatusOK, m.sender.sendRequest(request{method: http.MethodPut, target: "/" + key, body: make([]byte, m.sizes[key])}).Code)
	})
}

func (m *mediumObjects) getObject(key string) (isSuccess bool) {
	response := m.sender.sendRequest(request{method: http.MethodGet, target: "/" + key})
	return response.Code == http.StatusOK && assert.Equal(m.t, m.sizes[key], response.Body.Len())
}

// changeObjects deletes half of changedRatio of the objects, and overwrites the other half.
func (m *mediumObjects) changeObjects(random *rand.Rand, changedRatio float64, drawSize func() int) {
	random.Shuffle(len(m.keys), func(first, second int) { m.keys[first], m.keys[second] = m.keys[second], m.keys[first] })
	count := int(changedRatio / 2 * float64(len(m.keys)))
	require.Equal(m.t, count, m.sender.deleteObjects(m.keys[:count]))
	m.keys = m.keys[count:]
	for _, key := range m.keys[:count] {
		m.sizes[key] = drawSize()
	}
	m.putObjects(m.keys[:count])
}

func (m *mediumObjects) waitForPacking() {
	const collectionTime = 25 * time.Second
	time.Sleep(2*packAge + collectionTime)
}

func (m *mediumObjects) sumDriveCounters() (total drivemodel.Counters) {
	for index := range m.Nodes {
		for _, disk := range m.GetHardDisks(index) {
			counters := disk.GetCounters()
			total.ReadSeeks += counters.ReadSeeks
			total.BusySeconds += counters.BusySeconds
		}
	}
	return total
}

// measureRawRatio divides the stored size of all shards, with their checksums, by that of the objects.
func (m *mediumObjects) measureRawRatio() float64 {
	var rawBytes, objectBytes int64
	for _, node := range m.Nodes {
		shards, next, err := node.Replicas.Store(busySet).ListExtents("", math.MaxInt32, math.MaxInt64)
		require.NoError(m.t, err)
		require.Empty(m.t, next)
		for _, shard := range shards {
			rawBytes += shard.Size
		}
	}
	for _, key := range m.keys {
		objectBytes += int64(m.sizes[key])
	}
	return float64(rawBytes) / float64(objectBytes)
}

// measureState logs the space and the cost of a cold GET. With smallKeys, it adds the latencies under the pipeline's load.
func (m *mediumObjects) measureState(name string, smallKeys []string) (rawRatio, seekCount float64) {
	const maxReadCount = 200
	before, readCount := m.sumDriveCounters(), min(maxReadCount, len(m.keys))
	// A drive needs no seek for the neighbour of its previous read.
	for _, index := range rand.New(rand.NewPCG(3, 4)).Perm(len(m.keys))[:readCount] {
		require.True(m.t, m.getObject(m.keys[index]))
	}
	after := m.sumDriveCounters()
	rawRatio, seekCount = m.measureRawRatio(), float64(after.ReadSeeks-before.ReadSeeks)/float64(readCount)
	var stats pack.Stats
	for disk := range m.GetStatus().AllDisks() {
		stats = stats.Add(disk.Heal.Packs)
	}
	results := []string{fmt.Sprintf("%s: raw=%.3f seeks=%.2f diskTime=%.1fms packs=%d dead=%.1f%% pending=%.1f%%",
		name, rawRatio, seekCount, 1000*(after.BusySeconds-before.BusySeconds)/float64(readCount), stats.PackCount,
		100*float64(stats.DeadBytes)/float64(max(1, stats.PackedBytes+stats.DeadBytes)),
		100*float64(stats.PendingBytes)/float64(max(1, stats.PackedBytes+stats.PendingBytes)))}
	if smallKeys != nil {
		results = append(results, m.measureLatencies(smallKeys)...)
	}
	m.t.Log(strings.Join(results, "; "))
	return rawRatio, seekCount
}

func (m *mediumObjects) measureLatencies(smallKeys []string) (results []string) {
	const duration, pausedServer = 6 * time.Second, 5
	reads := m.startGenerator(mediumReadRate, m.keys, m.getObject)
	p := m.startPipeline(m.sender, smallKeys)
	periods := []interval{sleepInterval("healthy", duration)}
	m.removeGateway(pausedServer)
	m.Network.Pause(m.Address(pausedServer))
	time.Sleep(2 * time.Second)
	periods = append(periods, sleepInterval("paused", duration))
	for _, g := range []*generator{reads, p.reads, p.writes} {
		g.stop()
	}
	m.Network.Resume(m.Address(pausedServer))
	m.WaitUntilHealthy()
	m.addGateway(pausedServer)
	for _, period := range periods {
		medium, small, writes := reads.summarizeInterval(period), p.reads.summarizeInterval(period), p.writes.summarizeInterval(period)
		results = append(results, fmt.Sprintf("%s p99 medium=%dms small=%dms put=%dms failures=%d", period.name,
			medium.p99.Milliseconds(), small.p99.Milliseconds(), writes.p99.Milliseconds(), medium.failureCount+small.failureCount+writes.failureCount))
	}
	return results
}
