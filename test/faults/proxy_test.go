package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
	"skerry/test/history"
)

const (
	staleContent   = "stale"
	currentContent = "acknowledged"
	staleSourceKey = "stale-source"
)

// HAProxy keeps its connection to a stalled server open after its client has timed out and written
// newer data elsewhere. The server finds the request, and no sign that it is abandoned.
func TestResumedGatewayAppliesNoWriteThatAProxyKeptOpen(t *testing.T) {
	for name, stall := range map[string]func(*fixture, int){"paused": (*fixture).pauseAndWait, "frozen": (*fixture).Freeze} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, cluster.Options{InjectsFaults: name == "frozen"}, recoveryTimeout)
			writes := f.prepareStaleWrites("stale/", f.startProxyForServer(0), 1)
			stall(f, 0)
			writes.sendAndOverwrite()
			f.Resume(0)
			f.putObject(0, "later", inlineSize)
			writes.requireNoEffect()
		})
	}
}

// Without TLS, the kernel of a stalled server accepts the requests. With it, they wait in the handshake.
func TestProxyReleasesTheRequestsOfAStalledServer(t *testing.T) {
	t.Run("http", func(t *testing.T) { checkProxyDuringStall(t, cluster.Options{}) })
	t.Run("https", func(t *testing.T) { checkProxyDuringStall(t, cluster.Options{HTTPS: true}) })
}

func checkProxyDuringStall(t *testing.T, options cluster.Options) {
	t.Parallel()
	f := cluster.New(t, options)
	// In rotation, the stalled server gets some of the requests of each kind.
	endpoint := f.StartHAProxy("leastconn", "roundrobin")
	transport := f.HTTPClient.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true // On a reused connection, net/http would retry a read itself.
	client := s3.New(f.NewS3Client(1, f.AccessKey, f.SecretKey).Options(), func(options *s3.Options) {
		options.BaseEndpoint = &endpoint
		options.HTTPClient = &http.Client{Transport: transport}
	})
	ctx := newRecoveryContext(t)
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.NoError(t, putText(ctx, client, "read", currentContent))
	f.Pause(0)
	var requests sync.WaitGroup
	for index := range 60 {
		time.Sleep(25 * time.Millisecond) // The requests span all steps of the detection.
		for range 2 {
			requests.Go(func() {
				_, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: new("read")})
				assert.NoError(t, err)
			})
		}
		requests.Go(func() {
			assert.NotErrorIs(t, putText(ctx, client, fmt.Sprint("written", index), currentContent), context.DeadlineExceeded)
		})
	}
	requests.Wait()
	f.Resume(0)
}

// The old process of a reloaded HAProxy keeps its idle connections, but runs no health checks.
func TestReloadedProxyReleasesTheWritesOfAStalledServer(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	endpoint, reload := c.StartReloadableHAProxy("leastconn", "roundrobin")
	ctx := newRecoveryContext(t)
	sendRequest := func(client *http.Client, method string) (isLast bool, err error) {
		request, err := http.NewRequestWithContext(ctx, method, endpoint+"/-/health/ready", nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		if err != nil {
			return false, err
		}
		return response.Close, response.Body.Close()
	}
	clients := make([]*http.Client, 9) // Each has one connection.
	for index := range clients {
		clients[index] = &http.Client{Transport: &http.Transport{}}
		_, err := sendRequest(clients[index], http.MethodHead)
		require.NoError(t, err)
	}
	reload()
	c.WaitUntil(recoveryTimeout, func() error {
		if isLast, err := sendRequest(clients[0], http.MethodHead); !isLast {
			return errors.Join(errors.New("the old process is not stopping"), err)
		}
		return nil
	})
	c.Pause(0)
	defer c.Resume(0)
	for _, client := range clients[1:] {
		_, err := sendRequest(client, http.MethodPut)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	}
}

// startProxyForServer starts an HAProxy that sends every request to server, and does not report a client's disconnection.
func (f *fixture) startProxyForServer(server int) (endpoint string) {
	return f.StartHAProxy("option abortonclose", "", "balance leastconn", fmt.Sprintf("use-server server%d if TRUE", server), " check inter", " inter")
}

// staleWrites holds one write of each kind, on a new connection and on one that was used before.
type staleWrites struct {
	*fixture
	direct   *s3.Client
	requests map[string]func(context.Context) error // by key
}

// prepareStaleWrites creates keys under prefix through directServer. The writes will go to endpoint.
func (f *fixture) prepareStaleWrites(prefix, endpoint string, directServer int) *staleWrites {
	w := &staleWrites{fixture: f, direct: f.NewS3Client(directServer, f.AccessKey, f.SecretKey), requests: map[string]func(context.Context) error{}}
	require.NoError(f, putText(f.Context(), w.direct, staleSourceKey, staleContent))
	for _, connection := range []string{"new", "reused"} {
		for _, kind := range []string{"put", "delete", "bulk-delete", "copy", "completion"} {
			key := prefix + connection + "/" + kind
			require.NoError(f, putText(f.Context(), w.direct, key, "initial"))
			transport := f.HTTPClient.Transport.(*http.Transport).Clone()
			client := s3.New(w.direct.Options(), func(options *s3.Options) {
				options.BaseEndpoint = &endpoint
				options.HTTPClient = &http.Client{Transport: transport}
			})
			if connection == "reused" {
				require.Equal(f, "initial", f.getText(client, key))
			}
			w.requests[key] = w.prepareRequest(client, kind, key)
		}
	}
	return w
}

func (w *staleWrites) prepareRequest(client *s3.Client, kind, key string) func(context.Context) error {
	var completion *s3.CompleteMultipartUploadInput
	if kind == "completion" {
		completion = w.uploadStalePart(key)
	}
	return func(ctx context.Context) (err error) {
		switch kind {
		case "put":
			err = putText(ctx, client, key, staleContent)
		case "delete":
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
		case "bulk-delete":
			objects := &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}
			_, err = client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: objects})
		case "copy":
			_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: &key, CopySource: new(bucket + "/" + staleSourceKey)})
		default:
			_, err = client.CompleteMultipartUpload(ctx, completion)
		}
		return err
	}
}

func (w *staleWrites) uploadStalePart(key string) *s3.CompleteMultipartUploadInput {
	upload, err := w.direct.CreateMultipartUpload(w.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
	require.NoError(w, err)
	partNumber := new(int32(1))
	part, err := w.direct.UploadPart(w.Context(), &s3.UploadPartInput{
		Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: partNumber, Body: strings.NewReader(staleContent),
	})
	require.NoError(w, err)
	return &s3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: partNumber, ETag: part.ETag}}},
	}
}

// sendAndOverwrite sends the writes into the stall or the outage. Each client times out, and writes its key through another server.
func (w *staleWrites) sendAndOverwrite() {
	ctx, cancel := context.WithTimeout(w.Context(), history.ReorderingLimit+time.Second)
	defer cancel()
	var clients sync.WaitGroup
	for key, send := range w.requests {
		clients.Go(func() {
			assert.ErrorIs(w, send(ctx), context.DeadlineExceeded, "key=%q", key)
			assert.NoError(w, putText(w.Context(), w.direct, key, currentContent))
		})
	}
	clients.Wait()
}

// requireNoEffect leaves the resumed server the time to apply the writes, and then reads their keys.
func (w *staleWrites) requireNoEffect() {
	time.Sleep(2 * time.Second)
	w.waitUntilHealthy()
	for key := range w.requests {
		assert.Equal(w, currentContent, w.getText(w.direct, key), "key=%q", key)
	}
}

func putText(ctx context.Context, client *s3.Client, key, text string) error {
	_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(text)})
	return err
}

// getText returns "" for an absent key.
func (f *fixture) getText(client *s3.Client, key string) string {
	f.Helper()
	output, err := client.GetObject(f.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent {
		return ""
	}
	require.NoError(f, err)
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(f, err)
	return string(body)
}
