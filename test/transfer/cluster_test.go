// Package transfer measures rebuilds and moves on modelled hard disks, at the peak load and in virtual time.
//
// Processors are infinitely fast there: only disks, the network, queues and timers take time. Each
// measurement takes minutes of real time, so it runs only with -measure. See README.md.
package transfer

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/config"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

var (
	isEnabled = flag.Bool("measure", false, "run the measurements")
	seed      = flag.Uint64("seed", 1, "seed of the data and the load")
	isIdle    = flag.Bool("idle", false, "send no client requests")
)

const (
	bucket      = "bucket"
	serverCount = 16
	// linkBytesPerSecond is 25 Gbit/s.
	linkBytesPerSecond = 25e9 / 8
	partSize           = 8 << 20
	partsPerFile       = 32
	// mediumObjectsPerFile gives the objects of 128 KiB to 8 MiB 13% of the bytes.
	mediumObjectsPerFile = 20
)

// zeros is the content of all objects.
var zeros = make([]byte, partSize)

type cluster struct {
	*testnode.Cluster
	t      *testing.T
	random *rand.Rand // for the test's own goroutine
}

func runCluster(t *testing.T, options testnode.Options, measure func(c *cluster)) {
	if !*isEnabled {
		t.Skip("needs -measure")
	}
	options.HasHardDisks = true
	options.IsSparse = true
	options.Seed = *seed
	options.Configure = func(node *server.NodeOptions) {
		configuration := *node.Config
		configuration.Memory.ObjectCache = 64 << 10 // The load has only the reads that miss the caches.
		configuration.Memory.StreamBuffers = config.ByteSize(*streamBuffersMiB << 20)
		node.Config = &configuration
		node.Store.SegmentSize = 0 // the default
	}
	virtualtime.Test(t, func(t *testing.T) {
		c := &cluster{Cluster: testnode.Start(t, options), t: t, random: rand.New(rand.NewPCG(*seed, 0))}
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
		c.SetDisksInstant(true)
		measure(c)
	})
}

// enableDelays follows the loading of the data.
func (c *cluster) enableDelays() {
	c.SetDisksInstant(false)
	// Instant disks do not pre-write their logs. These overwrites fill the segments in which each commit would cost a second seek.
	for set := range c.Topology.Sets {
		const writerCount, writesPerKey = 8, 80
		worker.RunConcurrently(c.generateKeys("filler", set, writerCount), writerCount, func(_ int, key string) {
			for range writesPerKey {
				assert.NoError(c.t, c.putObject(c.Nodes[0], key, object.MaxInlineBytes))
			}
		})
	}
	time.Sleep(time.Minute) // for checkpoints, compaction and the search for garbage
	c.Network.SetDefaultLink(memnet.Link{Delay: 100 * time.Microsecond})
	for index := range c.Nodes {
		c.Network.SetIngressBandwidth(c.Address(index), linkBytesPerSecond)
	}
}

// dataSet lists the objects of one set.
type dataSet struct {
	smallKeys, mediumKeys, fileKeys, manifestKeys []string
}

func (c *cluster) generateKeys(prefix string, set, count int) (keys []string) {
	for number := 0; len(keys) < count; number++ {
		// The order of the names is unrelated to that of the writes.
		key := fmt.Sprintf("%s/%016x", prefix, c.random.Uint64())
		if c.Topology.LocateSet(bucket, key) == set {
			keys = append(keys, key)
		}
	}
	return keys
}

func drawLogUniform(random *rand.Rand, low, high float64) int {
	return int(low * math.Pow(high/low, random.Float64()))
}

func newBody(size int) object.Body {
	return object.Body{Reader: bytes.NewReader(zeros[:size]), Size: int64(size)}
}

func (c *cluster) putObject(gateway *server.Node, key string, size int) error {
	_, err := gateway.Objects.PutObject(c.t.Context(), object.PutRequest{Bucket: bucket, Key: key, Body: newBody(size)})
	return err
}

func (c *cluster) putObjects(keys []string, minSize, maxSize float64, concurrency int) {
	sizeSeed := c.random.Uint64()
	worker.RunConcurrently(keys, concurrency, func(index int, key string) {
		size := drawLogUniform(rand.New(rand.NewPCG(sizeSeed, uint64(index))), minSize, maxSize)
		assert.NoError(c.t, c.putObject(c.Nodes[index%len(c.Nodes)], key, size))
	})
}

func (c *cluster) uploadFile(index int, key string) {
	ctx := c.t.Context()
	uploads := c.Nodes[index%len(c.Nodes)].Uploads
	created, err := uploads.CreateUpload(ctx, multipart.CreateUploadRequest{Bucket: bucket, Key: key})
	assert.NoError(c.t, err)
	request := multipart.CompleteRequest{UploadRef: created.UploadRef}
	for number := 1; number <= partsPerFile; number++ {
		part, err := uploads.PutPart(ctx, request.UploadRef, number, newBody(partSize))
		assert.NoError(c.t, err)
		request.Parts = append(request.Parts, multipart.CompletedPart{Number: number, ETag: part.ETag})
	}
	_, err = uploads.CompleteUpload(ctx, request)
	assert.NoError(c.t, err)
}

// loadSet stores small objects, and files of 256 MiB with their share of medium objects. Eight uploads alternate on the disks.
func (c *cluster) loadSet(set, smallCount, fileCount int) dataSet {
	data := dataSet{
		smallKeys:    c.generateKeys("index", set, smallCount),
		mediumKeys:   c.generateKeys("medium", set, fileCount*mediumObjectsPerFile),
		fileKeys:     c.generateKeys("file", set, fileCount),
		manifestKeys: c.generateKeys("manifest", set, 1000),
	}
	c.putObjects(data.smallKeys, 1<<10, 64<<10, 256)
	worker.RunConcurrently(data.fileKeys, 8, c.uploadFile)
	c.putObjects(data.mediumKeys, 128<<10, partSize, 8)
	return data
}

// waitUntil returns the time that has passed.
func (c *cluster) waitUntil(isReached func() bool) time.Duration {
	startTime := time.Now()
	for !isReached() {
		require.Less(c.t, time.Since(startTime), 10*time.Minute)
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(startTime)
}
