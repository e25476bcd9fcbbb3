package transfer

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/fair"
	"skerry/internal/base/histogram"
	"skerry/internal/base/worker"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/server"
	"skerry/internal/storage/scheduler"
	"skerry/internal/testutil/drivemodel"
	"skerry/internal/testutil/testnode"
)

var (
	uploadCount      = flag.Int("uploads", 32, "concurrent uploads")
	roundCount       = flag.Int("rounds", 4, "repetitions of TestDownloads")
	uploadMiB        = flag.Int64("upload-mib", 96, "size of each upload")
	partConcurrency  = flag.Int("part-concurrency", 1, "parts that each client sends or requests at once")
	clientRate       = flag.Float64("client-rate", 500e6, "bytes per second of each client; one core computes MD5 at the default")
	streamBuffersMiB = flag.Int64("stream-buffers-mib", 2048, "memory.stream_buffers of each server")
)

// pacedZeros is an endless body that arrives at clientRate.
type pacedZeros struct{}

func (pacedZeros) Read(b []byte) (int, error) {
	clear(b)
	time.Sleep(time.Duration(float64(len(b)) / *clientRate * float64(time.Second)))
	return len(b), nil
}

func newPacedBody(size int64) object.Body {
	return object.Body{Reader: io.LimitReader(pacedZeros{}, size), Size: size}
}

func TestConcurrentPuts(t *testing.T) {
	measureUploads(t, func(c *cluster, index int, key string) error {
		request := object.PutRequest{Bucket: bucket, Key: key, Body: newPacedBody(*uploadMiB << 20)}
		_, err := c.selectGateway(index).Objects.PutObject(fair.WithOwner(c.t.Context(), fair.HashAccessKey("uploads")), request)
		return err
	})
}

func TestMultipartUploads(t *testing.T) { measureUploads(t, (*cluster).uploadMultipart) }

func (c *cluster) uploadParts(index int, key string) multipart.CompleteRequest {
	ctx := fair.WithOwner(c.t.Context(), fair.HashAccessKey("uploads"))
	created, err := c.selectGateway(index).Uploads.CreateUpload(ctx, multipart.CreateUploadRequest{Bucket: bucket, Key: key})
	assert.NoError(c.t, err)
	parts := make([]multipart.CompletedPart, *uploadMiB<<20/partSize)
	worker.RunConcurrently(parts, *partConcurrency, func(offset int, _ multipart.CompletedPart) {
		part, err := c.selectGateway(index+offset).Uploads.PutPart(ctx, created.UploadRef, offset+1, newPacedBody(partSize))
		assert.NoError(c.t, err)
		parts[offset] = multipart.CompletedPart{Number: offset + 1, ETag: part.ETag}
	})
	return multipart.CompleteRequest{UploadRef: created.UploadRef, Parts: parts}
}

// TestDownloads reads new objects in each round, because the disks of their groups are random and decide a tenth of the rate.
func TestDownloads(t *testing.T) {
	runCluster(t, testnode.Options{ServerCount: serverCount}, func(c *cluster) {
		for range *roundCount {
			c.SetDisksInstant(true)
			keys := c.generateKeys("upload", 0, *uploadCount)
			worker.RunConcurrently(keys, len(keys), func(index int, key string) { assert.NoError(t, c.uploadMultipart(index, key)) })
			time.Sleep(10 * time.Second)
			c.SetDisksInstant(false)
			c.measureTransfers("downloads", keys, (*cluster).downloadObject)
		}
	})
}

func (c *cluster) uploadMultipart(index int, key string) error {
	_, err := c.selectGateway(index).Uploads.CompleteUpload(c.t.Context(), c.uploadParts(index, key))
	return err
}

// downloadObject requests the whole object, or with -part-concurrency each part as a range, as the AWS CLI does.
func (c *cluster) downloadObject(index int, key string) error {
	if *partConcurrency == 1 {
		return c.downloadRange(index, key, nil)
	}
	errs := make([]error, *uploadMiB<<20/partSize)
	worker.RunConcurrently(errs, *partConcurrency, func(offset int, _ error) {
		errs[offset] = c.downloadRange(index+offset, key, &object.Range{First: int64(offset) * partSize, Last: int64(offset+1)*partSize - 1})
	})
	return errors.Join(errs...)
}

func (c *cluster) downloadRange(index int, key string, byteRange *object.Range) error {
	found, err := c.selectGateway(index).Objects.GetObject(c.t.Context(), object.GetRequest{Bucket: bucket, Key: key, Range: byteRange})
	if err != nil {
		return err
	}
	return found.WriteBody(c.t.Context(), io.Discard)
}

// TestCopyAndCompletion measures the two operations that read and write an object again.
func TestCopyAndCompletion(t *testing.T) {
	runCluster(t, testnode.Options{ServerCount: serverCount}, func(c *cluster) {
		const runningCount = serverCount - 2
		data, keys := c.loadSet(0, 1000, 1), c.generateKeys("upload", 0, 3)
		_, err := c.Nodes[0].Uploads.CompleteUpload(c.t.Context(), c.uploadParts(0, keys[0]))
		assert.NoError(t, err)
		completion := c.uploadParts(0, keys[1])
		c.enableDelays()
		load, stop := c.startPeakLoad(c.Nodes[:runningCount], []dataSet{data})
		defer stop()
		c.measureTransfers("copy", keys[2:], func(c *cluster, _ int, key string) error {
			request := object.CopyRequest{Bucket: bucket, Key: key, Source: object.CopySource{Bucket: bucket, Key: keys[0]}}
			_, err := c.Nodes[0].Objects.CopyObject(c.t.Context(), request)
			return err
		})
		t.Logf("peak load: %s", load.takeLatencies())
		for index := runningCount; index < serverCount; index++ {
			c.Network.Pause(c.Address(index))
			defer c.Network.Resume(c.Address(index))
		}
		time.Sleep(2 * time.Second)
		load.takeLatencies()
		c.measureTransfers("completion", keys[1:2], func(c *cluster, _ int, _ string) error {
			_, err := c.Nodes[0].Uploads.CompleteUpload(c.t.Context(), completion)
			return err
		})
		t.Logf("peak load: %s", load.takeLatencies())
	})
}

func (c *cluster) selectGateway(index int) *server.Node { return c.Nodes[index%len(c.Nodes)] }

// measureUploads runs all uploads at once, and without the peak load then all downloads of their objects.
func measureUploads(t *testing.T, upload func(c *cluster, index int, key string) error) {
	runCluster(t, testnode.Options{ServerCount: serverCount}, func(c *cluster) {
		var data dataSet
		if !*isIdle {
			data = c.loadSet(0, 1000, 1)
		}
		c.enableDelays()
		load, stop := c.startPeakLoad(c.Nodes, []dataSet{data})
		defer stop()
		load.takeLatencies()
		keys := c.generateKeys("upload", 0, *uploadCount)
		c.measureTransfers("uploads", keys, upload)
		if !*isIdle {
			t.Logf("peak load: %s", load.takeLatencies())
			return
		}
		c.measureTransfers("downloads", keys, (*cluster).downloadObject)
	})
}

// measureTransfers logs the rate of transfer for all keys at once, and how the disks spent that time.
func (c *cluster) measureTransfers(name string, keys []string, transfer func(c *cluster, index int, key string) error) {
	before, startTime := c.sumDiskCounters(), time.Now()
	stopSampling := c.sampleUtilization()
	durations := make([]time.Duration, len(keys))
	var failureCount atomic.Int64
	worker.RunConcurrently(keys, len(keys), func(index int, key string) {
		if !assert.NoError(c.t, transfer(c, index, key)) {
			failureCount.Add(1)
		}
		durations[index] = time.Since(startTime).Round(10 * time.Millisecond)
	})
	seconds, after := time.Since(startTime).Seconds(), c.sumDiskCounters()
	slices.Sort(durations)
	var reencodedCount uint64
	for _, node := range c.Nodes {
		reencodedCount += node.Extents.Stats().ReencodedCount
	}
	successBytes := float64((int64(len(keys)) - failureCount.Load()) * *uploadMiB << 20)
	c.t.Logf("%s: %.0f MB/s, %d failures, %d re-encodings; half after %v, 90%% after %v, all after %v", name, successBytes/seconds/1e6,
		failureCount.Load(), reencodedCount, durations[len(keys)/2], durations[len(keys)*9/10], durations[len(keys)-1])
	diskSeconds := seconds * serverCount
	c.t.Logf("each disk: %.0f%% busy (%s); per second %.0f MB written, %.0f MB read, %.0f write seeks, %.0f read seeks, %.0f flushes",
		100*(after.BusySeconds-before.BusySeconds)/diskSeconds, stopSampling(),
		float64(after.WriteBytes-before.WriteBytes)/diskSeconds/1e6, float64(after.ReadBytes-before.ReadBytes)/diskSeconds/1e6,
		float64(after.WriteSeeks-before.WriteSeeks)/diskSeconds, float64(after.ReadSeeks-before.ReadSeeks)/diskSeconds,
		float64(after.Flushes-before.Flushes)/diskSeconds)
}

func (c *cluster) sumDiskCounters() (sum drivemodel.Counters) {
	for index := range c.Nodes {
		for _, disk := range c.GetHardDisks(index) {
			counters := disk.GetCounters()
			sum.BusySeconds += counters.BusySeconds
			sum.ReadBytes += counters.ReadBytes
			sum.WriteBytes += counters.WriteBytes
			sum.ReadSeeks += counters.ReadSeeks
			sum.WriteSeeks += counters.WriteSeeks
			sum.Flushes += counters.Flushes
		}
	}
	return sum
}

// sampleUtilization returns a function that describes the share of each class in the disks' busy time until its call.
func (c *cluster) sampleUtilization() (stop func() string) {
	stopped, result := make(chan struct{}), make(chan string)
	go func() {
		var sums [scheduler.ClassCount]float64
		var total float64
		for {
			select {
			case <-stopped:
				result <- fmt.Sprintf("of that, reads %.0f%%, commits %.0f%%, streams %.0f%%, healing %.0f%%, maintenance %.0f%%",
					100*sums[scheduler.Client]/total, 100*sums[scheduler.Commit]/total, 100*sums[scheduler.Bulk]/total,
					100*sums[scheduler.Heal]/total, 100*sums[scheduler.Maintenance]/total)
				return
			case <-time.After(100 * time.Millisecond):
			}
			for _, node := range c.Nodes {
				for class, utilization := range node.Replicas.Store(0).GetLoad().Utilization {
					sums[class] += utilization
					total += utilization
				}
			}
		}
	}()
	return func() string {
		close(stopped)
		return <-result
	}
}

// TestAbandonedRanges is a closed loop of clients that leave an open-ended range after its first bytes.
func TestAbandonedRanges(t *testing.T) {
	runCluster(t, testnode.Options{ServerCount: serverCount}, func(c *cluster) {
		const clientCount, duration = 64, 10 * time.Second
		data := c.loadSet(0, 0, 16)
		c.enableDelays()
		var requestCount, refusalCount atomic.Int64
		var latencies histogram.Recorder
		startTime := time.Now()
		worker.RunConcurrently(make([]int, clientCount), clientCount, func(index, _ int) {
			for random := rand.New(rand.NewPCG(*seed, uint64(index))); time.Since(startTime) < duration; requestCount.Add(1) {
				requestTime := time.Now()
				byteRange := &object.Range{First: random.Int64N(partsPerFile*partSize - rangeSize), Last: -1}
				request := object.GetRequest{Bucket: bucket, Key: data.fileKeys[random.IntN(len(data.fileKeys))], Range: byteRange}
				found, err := c.selectGateway(random.IntN(serverCount)).Objects.GetObject(c.t.Context(), request)
				if err == nil {
					ctx, cancel := context.WithCancel(c.t.Context())
					err = found.WriteBody(ctx, &abandoningWriter{cancel: cancel})
					cancel()
				}
				if isRetryable(err) {
					refusalCount.Add(1)
					time.Sleep(retryDelay)
				}
				latencies.Add(time.Since(requestTime))
			}
		})
		t.Logf("%d ranges/s, %d refusals, p99 %v", requestCount.Load()/int64(duration.Seconds()), refusalCount.Load(), latencies.Drain().Quantile(0.99))
	})
}

// abandoningWriter calls cancel one round trip after rangeSize bytes.
type abandoningWriter struct {
	cancel func()
	size   int
}

func (w *abandoningWriter) Write(b []byte) (int, error) {
	if w.size += len(b); w.size >= rangeSize {
		time.AfterFunc(time.Millisecond, w.cancel)
	}
	return len(b), nil
}
