//go:build !race

package lagging

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/test/history"
)

var (
	serverCount = flag.Int("lagging.servers", 8, "number of servers")
	seed        = flag.Uint64("lagging.seed", 1, "seed of the workload and of the network's jitter")
)

const (
	bucket          = "faults"
	inlineSize      = 4 << 10
	extentSize      = 2 << 20
	linkDelay       = 200 * time.Microsecond
	diskDelay       = 4 * time.Millisecond
	requestInterval = 4 * time.Millisecond
	indexCount      = 32
	manifestCount   = 32
	// With testnode.SegmentSize, all disks start a segment so often that its fsyncs decide the p99.
	segmentSize = 1 << 20
)

// fixture is one erasure set that serves S3 in virtual time, where only links and disks take time.
type fixture struct {
	*testing.T
	*testnode.Cluster
	recorder  *history.Recorder
	disks     []*faultfs.FS
	random    *rand.Rand
	indexKeys []string
	samples   []sample // of all calls of runLoad
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{T: t, disks: make([]*faultfs.FS, *serverCount), random: rand.New(rand.NewPCG(*seed, 0))}
	f.Cluster = testnode.Start(t, testnode.Options{ServerCount: *serverCount, Seed: *seed, Configure: func(options *server.NodeOptions) {
		options.Store.SegmentSize = segmentSize
		fs := faultfs.New(options.Store.FS)
		f.disks[options.Self], options.Store.FS = fs, fs
	}})
	f.Network.SetDefaultLink(newLink(0))
	clientNetwork := memnet.New(0)
	options := history.Options{
		AccessKey: testnode.AccessKey, SecretKey: testnode.SecretKey, Bucket: bucket,
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return clientNetwork.Dialer("client")(ctx, address)
		},
	}
	for index, node := range f.Nodes {
		modelDiskLatency(f.disks[index])
		listener, err := clientNetwork.Listen(f.Address(index))
		require.NoError(t, err)
		httpServer := &http.Server{Handler: node.NewHTTPHandler(f.Config, slog.New(slog.DiscardHandler))}
		go func() { _ = httpServer.Serve(listener) }() // It returns when it is closed.
		t.Cleanup(func() { assert.NoError(t, httpServer.Close()) })
		options.Endpoints = append(options.Endpoints, "http://"+f.Address(index))
	}
	f.recorder = history.NewRecorder(options)
	t.Cleanup(f.recorder.Close)
	f.loadObjects()
	return f
}

func newLink(extraDelay time.Duration) memnet.Link {
	return memnet.Link{Delay: linkDelay + extraDelay, Jitter: linkDelay}
}

// modelDiskLatency delays fsyncs and shard reads. The index is taken to be in the page cache.
func modelDiskLatency(fs *faultfs.FS) {
	fs.Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: diskDelay})
	for _, directory := range []string{"/log/", "/extents/"} {
		fs.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: directory, Delay: diskDelay})
	}
}

func (f *fixture) delayDisk(server int, delay time.Duration) (end func()) {
	return f.disks[server].Inject(faultfs.Fault{Operations: hookfs.Read | hookfs.Sync, Delay: delay})
}

func (f *fixture) loadObjects() {
	require.NoError(f, f.recorder.CreateBucket(f.Context()))
	require.NoError(f, f.recorder.Put(0, history.Write{Key: "file", Size: extentSize}).Err)
	f.indexKeys = f.putInlineObjects("index/", indexCount)
	f.putInlineObjects("manifest/", manifestCount)
}

func (f *fixture) putInlineObjects(prefix string, count int) (keys []string) {
	for index := range count {
		key := fmt.Sprint(prefix, index)
		require.NoError(f, f.recorder.Put(0, history.Write{Key: key, Size: inlineSize}).Err)
		keys = append(keys, key)
	}
	return keys
}

// sample is the result of one request.
type sample struct {
	name    string
	server  int
	latency time.Duration
	err     error
}

// chooseRequest returns one of the operations of the pipeline workload, each with equal probability.
func (f *fixture) chooseRequest(server int) (name string, send func() error) {
	const rangeSize = 64 << 10
	r, number := f.recorder, f.random.Int()
	manifest, newKey := fmt.Sprint("manifest/", number%manifestCount), fmt.Sprint("new/", number)
	switch f.random.IntN(6) {
	case 0:
		return "get", func() error { return r.Get(server, manifest).Err }
	case 1:
		return "overwrite", func() error { return r.Put(server, history.Write{Key: manifest, Size: inlineSize}).Err }
	case 2:
		return "create", func() error { return r.Put(server, history.Write{Key: newKey, Size: inlineSize}).Err }
	case 3:
		return "head absent", func() error { return r.Head(server, newKey).Err }
	case 4:
		return "range", func() error { return r.GetRange(server, "file", number%(extentSize-rangeSize), rangeSize).Err }
	default:
		return "list", func() error { return r.List(server, "index/", f.indexKeys) }
	}
}

// runLoad sends requests to gateways in an open loop for duration, and waits for the responses.
func (f *fixture) runLoad(gateways []int, duration time.Duration) []sample {
	samples := make([]sample, duration/requestInterval)
	var requests sync.WaitGroup
	for index := range samples {
		server := gateways[f.random.IntN(len(gateways))]
		name, send := f.chooseRequest(server)
		requests.Go(func() {
			startTime := time.Now()
			err := send()
			samples[index] = sample{name, server, time.Since(startTime), err}
		})
		time.Sleep(time.Duration(f.random.ExpFloat64() * float64(requestInterval)))
	}
	requests.Wait()
	f.samples = append(f.samples, samples...)
	return samples
}

// computeP99 returns the 99th percentile of each operation, without the requests to excludedServers.
func computeP99(samples []sample, excludedServers []int) map[string]time.Duration {
	latencies := map[string][]time.Duration{}
	for _, s := range samples {
		if !slices.Contains(excludedServers, s.server) {
			latencies[s.name] = append(latencies[s.name], s.latency)
		}
	}
	percentiles := map[string]time.Duration{}
	for name, sorted := range latencies {
		slices.Sort(sorted)
		percentiles[name] = sorted[len(sorted)*99/100]
	}
	return percentiles
}
