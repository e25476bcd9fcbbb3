package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/test/cluster"
	"skerry/test/history"
)

const (
	// A slow client moves slowChunkSize bytes in each slowChunkInterval, which is 80 KiB/s.
	slowChunkSize     = 8 << 10
	slowChunkInterval = 100 * time.Millisecond
	// slowObjectSize is over three of the short stripes that a slow upload sends.
	slowObjectSize = 640 << 10
	// largeObjectSize exceeds the memory for stripes and the socket buffers. Its slow transfer would last 150 s.
	largeObjectSize = 12 << 20
	// slowClientCount uploads through one gateway exhaust its memory for short stripes, if each holds two.
	slowClientCount = 320
	// longTransferCount uploads and downloads of largeObjectSize run throughout the rebuild.
	longTransferCount = 8
	scarceBuffers     = "memory: {stream_buffers: 8MiB, request_buffers: 128MiB}\n"
)

// heldResourcePattern matches the gauges of slots, queues, buffers and uncommitted shards.
var heldResourcePattern = regexp.MustCompile(`(?m)^skerry_(?:s3_active_requests|s3_queued_requests|s3_buffered_bytes|extent_open_writers) (.*)$`)

// slowConnection limits the rate of each direction while isSlow.
type slowConnection struct {
	net.Conn
	isSlow *atomic.Bool
}

func (c slowConnection) delayTransfer(size int) {
	if c.isSlow.Load() {
		time.Sleep(slowChunkInterval * time.Duration(size) / slowChunkSize)
	}
}

func (c slowConnection) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data[:min(len(data), slowChunkSize)])
	c.delayTransfer(size)
	return size, err
}

func (c slowConnection) Write(data []byte) (writtenSize int, err error) {
	for err == nil && writtenSize < len(data) {
		var size int
		size, err = c.Conn.Write(data[writtenSize:min(len(data), writtenSize+slowChunkSize)])
		writtenSize += size
		c.delayTransfer(size)
	}
	return writtenSize, err
}

func TestRebuildOfHardDiskEndsBesideSlowClientsOfTwoKeys(t *testing.T) {
	const gateway, replacedServer = 0, 3
	f := startSerialFixture(t, cluster.Options{Media: "hdd", ExtraConfig: rapidReclamation + scarceBuffers}, recoveryTimeout)
	secondKey, err := f.admin.CreateKey(t.Context(), admin.KeyRequest{Role: "read-write"})
	require.NoError(t, err)
	var isSlow atomic.Bool
	defer isSlow.Store(false)
	slowRecorders := []*history.Recorder{
		f.createSlowRecorder(&isSlow, "first/", f.AccessKey, f.SecretKey),
		f.createSlowRecorder(&isSlow, "second/", secondKey.AccessKey, secondKey.SecretKey),
	}
	storedKeys := formatKeys("stored/", 24)
	for index, key := range storedKeys {
		f.putObject(gateway, key, inlineSize<<(index%10))
	}

	for _, recorder := range slowRecorders {
		f.WaitUntil(recoveryTimeout, func() error { return recorder.Put(gateway, history.Write{Key: "large", Size: largeObjectSize}).Err })
	}

	var longTransfers, requests []func() *history.Operation
	for index, key := range formatKeys("long/", longTransferCount) {
		recorder := slowRecorders[index%len(slowRecorders)]
		transfer := func() *history.Operation {
			return recorder.Put(gateway, history.Write{Key: key, Size: largeObjectSize})
		}
		if index >= len(slowRecorders) {
			transfer = func() *history.Operation { return recorder.Get(gateway, "large") }
		}
		longTransfers = append(longTransfers, transfer)
	}
	for index, key := range formatKeys("slow/", slowClientCount) {
		recorder := slowRecorders[index%len(slowRecorders)]
		write := history.Write{Key: key, Size: slowObjectSize, IsMultipart: index%7 == 0}
		requests = append(requests, func() *history.Operation { return recorder.Put(gateway, write) })
	}
	for server := range f.Endpoints {
		// The largest inline objects keep the logs growing, and the deletions leave tombstones to purge.
		sequenceNumber := 0
		requests = append(requests, func() *history.Operation {
			sequenceNumber++
			f.recorder.Delete(server, fmt.Sprintf("steady/%d/%d", server, sequenceNumber-1), 0)
			return f.recorder.Put(server, history.Write{Key: fmt.Sprintf("steady/%d/%d", server, sequenceNumber), Size: 128 << 10})
		})
	}
	isSlow.Store(true)
	waitForLongTransfers, stopLongTransfers := f.startClients(longTransfers)
	waitForProgress, stopClients := f.startClients(requests)
	waitForProgress()
	f.purgeTombstone()

	f.ReplaceDisk(replacedServer, 0)
	f.waitUntilHealthy()
	for _, key := range storedKeys {
		require.NoError(t, f.checkShards(key))
	}
	f.purgeTombstone()
	waitForProgress()
	isSlow.Store(false)
	stopClients()
	waitForLongTransfers()
	stopLongTransfers()

	for _, server := range f.ListServers() {
		f.WaitUntil(recoveryTimeout, func() error { return f.checkResourcesFree(server) })
	}
	// No gauge shows the memory for stripes. A fast upload waits for it.
	f.putObject(gateway, "large", largeObjectSize)
	f.readBack()
}

// createSlowRecorder returns a recorder for the keys under prefix, whose history is checked when the test ends.
func (f *fixture) createSlowRecorder(isSlow *atomic.Bool, prefix, accessKey, secretKey string) *history.Recorder {
	recorder := history.NewRecorder(history.Options{
		Endpoints: f.Endpoints, AccessKey: accessKey, SecretKey: secretKey, Bucket: bucket, Prefix: prefix,
		Timeout: 2 * recoveryTimeout,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return slowConnection{Conn: connection, isSlow: isSlow}, connection.(*net.TCPConn).SetReadBuffer(32 * slowChunkSize)
		},
	})
	f.Cleanup(func() {
		if !f.Failed() {
			ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
			defer cancel()
			assert.NoError(f, recorder.ReadBack(ctx))
		}
		recorder.Close()
		f.Log(recorder.FormatSummary())
		assert.NoError(f, recorder.Check())
	})
	return recorder
}

// startClients repeats each of requests on its own goroutine until stop.
// On a loaded machine a request may fail, but it must not time out.
// waitForProgress returns once every client has had a further success.
func (f *fixture) startClients(requests []func() *history.Operation) (waitForProgress, stop func()) {
	successCounts := make([]atomic.Int64, len(requests))
	stop = startTasks(f.T, len(requests), func(ctx context.Context, index int) {
		for clock.Sleep(ctx, slowChunkInterval) {
			if op := requests[index](); op.Err == nil {
				successCounts[index].Add(1)
			} else {
				assert.NotErrorIs(f, op.Err, context.DeadlineExceeded, "%v", op)
				f.Log(op)
			}
		}
	})
	return func() {
		f.Helper()
		for index := range successCounts {
			successCounts[index].Store(0)
		}
		f.WaitUntil(recoveryTimeout, func() error {
			for index := range successCounts {
				if successCounts[index].Load() == 0 {
					return fmt.Errorf("client=%d has had no further success", index)
				}
			}
			return nil
		})
	}, stop
}

// checkResourcesFree returns an error unless every gauge of heldResourcePattern is 0 on server.
func (f *fixture) checkResourcesFree(server int) error {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, f.Endpoints[server]+"/-/metrics", nil)
	require.NoError(f, err)
	sigv4.NewSigner(f.AccessKey, f.SecretKey, sigv4.DefaultRegion).Sign(request, sigv4.HashPayload(nil))
	response, err := f.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	gauges := heldResourcePattern.FindAllStringSubmatch(string(metrics), -1)
	if len(gauges) != 4 {
		return errors.Join(err, fmt.Errorf("server=%d answered status=%d with gauges=%q, expected 4", server, response.StatusCode, gauges))
	}
	for _, gauge := range gauges {
		if gauge[1] != "0" {
			return fmt.Errorf("server=%d has %s, expected 0", server, gauge[0])
		}
	}
	return nil
}
