package healing

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/harddisk"
	"skerry/internal/testutil/testnode"
)

var hardDiskDuration = flag.Duration("hard-disk-duration", 0,
	"virtual time for which TestRebuildOnHardDisks repeats each rebuild; it needs about 8 GiB of memory")

var minDutyCycle = flag.Float64("min-duty-cycle", pace.DefaultLimits().MinDutyCycle, "floor of the pacer in TestRebuildOnHardDisks")

var maxDutyCycle = flag.Float64("max-duty-cycle", pace.DefaultLimits().MaxDutyCycle, "ceiling of the pacer in TestRebuildOnHardDisks")

const (
	// setRequestInterval is one set's share of 40,000 requests/s over 36 sets.
	setRequestInterval = 36 * time.Second / 40_000
	manifestCount      = 30
	fileSize           = 128 << 20
	rangeSize          = 64 << 10
)

// dataSet has one object of 128 KiB to 8 MiB after every mediumInterval indexes.
type dataSet struct{ indexCount, mediumInterval, fileCount int }

func drawLogUniform(random *rand.Rand, low, high float64) int {
	return int(low * math.Pow(high/low, random.Float64()))
}

// TestRebuildOnHardDisks logs the rebuild rate and the client p99 of one set of
// modelled hard disks under load. In virtual time only the disks take time.
func TestRebuildOnHardDisks(t *testing.T) {
	if *hardDiskDuration == 0 {
		t.Skip("measurement; set -hard-disk-duration to run it")
	}
	for name, data := range map[string]dataSet{
		"small": {indexCount: 30_000, mediumInterval: math.MaxInt, fileCount: 1},
		"mixed": {indexCount: 4_500, mediumInterval: 9, fileCount: 1},
		"large": {indexCount: 300, mediumInterval: math.MaxInt, fileCount: 32},
	} {
		t.Run(name, func(t *testing.T) { measureRebuild(t, data) })
	}
}

func measureRebuild(t *testing.T, data dataSet) {
	filesystems := map[int]*vfs.MemFS{}
	configure := func(node *server.NodeOptions) {
		filesystems[node.Self] = vfs.NewMem()
		_, err := server.DescribeDisks(node.Config, node.Self).FormatDisks(filesystems[node.Self])
		require.NoError(t, err)
		node.Store = disk.Options{FS: harddisk.New(filesystems[node.Self], harddisk.Model{})}
	}
	runInVirtualTime(t, testnode.Options{ServerCount: 16, Configure: configure}, func(f *fixture) {
		f.cluster.SetFS(damagedServer, filesystems[damagedServer])
		load := &pipelineLoad{fixture: f, dataSet: data, random: rand.New(rand.NewPCG(5, 6)), content: f.generateData(fileSize)}
		require.NoError(f, f.cluster.Nodes[damagedServer].Pacer.SetLimits(pace.Limits{MinDutyCycle: *minDutyCycle, MaxDutyCycle: *maxDutyCycle}))
		load.writeDataSet()
		load.measureP99(func() { time.Sleep(5 * time.Second) }) // Fills the caches.
		baseline := load.measureP99(func() { time.Sleep(5 * time.Second) })
		for deadline := time.Now().Add(*hardDiskDuration); time.Now().Before(deadline); {
			var status heal.Status
			var seconds, copySeconds float64
			p99 := load.measureP99(func() {
				f.cluster.ReplaceDisk(damagedServer, 0)
				startTime := time.Now()
				f.waitUntil(time.Hour, "the rebuild ends", func() bool {
					previousBytes := status.RepairedBytes
					status, seconds = f.getHealStatus(damagedServer), time.Since(startTime).Seconds()
					if status.RepairedBytes > previousBytes {
						copySeconds = seconds
					}
					return status.Phase == heal.PhaseIdle
				})
			})
			f.Logf("seconds=%.1f copySeconds=%.1f records=%d megabytes=%d p99=%v baseline=%v dutyCycle=%.2f",
				seconds, copySeconds, f.cluster.Nodes[damagedServer].Replicas.Status(0).RepairedCount, status.RepairedBytes/1e6,
				p99.Round(time.Millisecond), baseline.Round(time.Millisecond), f.cluster.Nodes[damagedServer].Pacer.Status().DutyCycle)
		}
	})
}

// pipelineLoad approximates the pipeline benchmark without HTTP, which cannot run in virtual time.
type pipelineLoad struct {
	*fixture
	dataSet
	random  *rand.Rand
	content []byte
}

func (l *pipelineLoad) writeObject(node *server.Node, key string, size int) error {
	_, err := node.Objects.PutObject(l.Context(), object.PutRequest{Bucket: bucket, Key: key, Body: newBody(l.content[:size])})
	return err
}

func (l *pipelineLoad) writeDataSet() {
	var writers sync.WaitGroup
	startWrite := func(key string, size int) {
		writers.Go(func() { assert.NoError(l, l.writeObject(l.cluster.Nodes[0], key, size)) })
		time.Sleep(time.Duration(size) * 4) // 250 MB/s
	}
	for count, index := range l.random.Perm(l.indexCount) {
		startWrite(fmt.Sprint("index/", index), drawLogUniform(l.random, 1<<10, 64<<10))
		if (count+1)%l.mediumInterval == 0 {
			startWrite(fmt.Sprint("medium/", index), drawLogUniform(l.random, 128<<10, 8<<20))
		}
	}
	for index := range manifestCount {
		startWrite(fmt.Sprint("manifest/", index), 4<<10)
	}
	for index := range l.fileCount {
		startWrite(fmt.Sprint("file/", index), fileSize)
	}
	writers.Wait()
}

// drawRequest returns a read, or a write if writeSize is positive.
func (l *pipelineLoad) drawRequest() (request object.GetRequest, writeSize int) {
	request = object.GetRequest{Bucket: bucket, Key: fmt.Sprint("manifest/", drawLogUniform(l.random, 1, manifestCount))}
	switch percentile := l.random.IntN(100); {
	case percentile < 15:
		writeSize = drawLogUniform(l.random, 1<<10, 16<<10)
	case percentile < 21:
		request.Key, writeSize = fmt.Sprint("new/", l.random.Uint64()), drawLogUniform(l.random, 1<<10, 64<<10)
	case percentile < 28:
		offset := l.random.Int64N(fileSize - rangeSize)
		request.Key, request.Range = fmt.Sprint("file/", l.random.IntN(l.fileCount)), &object.Range{First: offset, Last: offset + rangeSize - 1}
	case percentile < 85:
		request.Key = fmt.Sprint("index/", drawLogUniform(l.random, 1, float64(min(l.indexCount, 100_000/36))))
	}
	return request, writeSize
}

func (l *pipelineLoad) sendRequest(node *server.Node, request object.GetRequest, writeSize int) error {
	if writeSize > 0 {
		return l.writeObject(node, request.Key, writeSize)
	}
	found, err := node.Objects.GetObject(l.Context(), request)
	if err != nil {
		return err
	}
	return found.WriteBody(l.Context(), io.Discard)
}

// measureP99 sends requests in an open loop until wait returns.
func (l *pipelineLoad) measureP99(wait func()) time.Duration {
	ctx, cancel := context.WithCancel(l.Context())
	defer cancel()
	var clients sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	clients.Go(func() {
		for clock.Sleep(ctx, setRequestInterval) {
			node, startTime := l.cluster.Nodes[l.random.IntN(len(l.cluster.Nodes))], time.Now()
			request, writeSize := l.drawRequest()
			clients.Go(func() {
				assert.NoError(l, l.sendRequest(node, request, writeSize))
				node.Pacer.ObserveClientLatency(time.Since(startTime))
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
			})
		}
	})
	wait()
	cancel()
	clients.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}
