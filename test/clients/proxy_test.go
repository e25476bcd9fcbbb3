package clients_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// withoutStallDetection keeps HAProxy from closing the connections of a server that the test's own clients deprive of CPU time.
var withoutStallDetection = []string{" check inter", " inter"}

func TestProxyPassesTheLargestHeaders(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	s := newSession(t, c, "headers")
	s.useProxy(c.StartHAProxy(withoutStallDetection...))
	metadata := map[string]string{}
	for index := range int64(680) {
		metadata[strconv.FormatInt(index, 36)] = "v"
	}
	key, disposition := strings.Repeat("é", 512), strings.Repeat("d", 8000)
	_, err := s.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Metadata: metadata, ContentDisposition: &disposition})
	require.NoError(t, err)
	head, err := s.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(t, err)
	require.Equal(t, metadata, head.Metadata)
	require.Equal(t, disposition, *head.ContentDisposition)
}

func TestProxyHasAnotherHostNameThanItsServers(t *testing.T) {
	c := cluster.New(t, cluster.Options{HTTPS: true})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, c.StartHAProxy(withoutStallDetection...)+"/-/health/ready", nil)
	require.NoError(t, err)
	request.Host = "s3.example.org"
	response, err := c.HTTPClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestProxyServesAnObjectWithALongMetadataName(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	s := newSession(t, c, "names")
	key, longestName := "key", strings.Repeat("a", 244)
	metadata := map[string]string{longestName: "1", longestName + "a": "2"}
	_, err := s.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Metadata: metadata})
	require.NoError(t, err)
	request := &s3.HeadObjectInput{Bucket: &s.bucket, Key: &key}
	head, err := s.sdk.HeadObject(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, metadata, head.Metadata)
	require.Nil(t, head.MissingMeta)

	s.useProxy(c.StartHAProxy(withoutStallDetection...))
	head, err = s.sdk.HeadObject(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, map[string]string{longestName: "1"}, head.Metadata)
	require.Equal(t, new(int32(1)), head.MissingMeta)
}

func TestCopyFailsForMetadataThatTheProxyOmits(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	metadata := map[string]string{strings.Repeat("a", 245): "1"}
	_, err := skerry.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &skerry.bucket, Key: new("key"), Metadata: metadata})
	require.NoError(t, err)
	endpoints := map[string]string{"skerry": skerry.cluster.StartHAProxy(withoutStallDetection...), "minio": minio.endpoint}
	skerry.prelude = skerry.cluster.DefineCopyScript(endpoints)
	_, err = skerry.runShell("skerry-copy copy skerry:genomes minio:genomes")
	require.ErrorContains(t, err, "omits 1 metadata entries")
}

// newStallingServer returns the URL of a server that never answers a PUT. While it has one, it answers
// a health check with 503 and sets hasStalled, and then answers no further check.
func newStallingServer(t *testing.T, hasStalled *atomic.Bool) string {
	var hasUpload atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			hasUpload.Store(true)
			defer hasUpload.Store(false)
		} else if !hasUpload.Load() {
			return
		} else if !hasStalled.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestProxyEndsTheRequestsOfAServerThatStallsAfterA503(t *testing.T) {
	t.Parallel()
	c := cluster.Initialize(t, cluster.Options{})
	var hasStalled atomic.Bool
	for server := range c.Endpoints {
		c.Endpoints[server] = newStallingServer(t, &hasStalled)
	}
	requireProxyEndsUploads(t, c, &hasStalled)
}

// requireProxyEndsUploads sends uploads through a new HAProxy until one of them has set hasFailed and has ended.
func requireProxyEndsUploads(t *testing.T, c *cluster.Cluster, hasFailed *atomic.Bool) {
	endpoint := c.StartHAProxy()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for !hasFailed.Load() { // A lack of CPU time can end a request earlier.
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, endpoint+"/bucket/key", nil)
		require.NoError(t, err)
		if response, err := c.HTTPClient.Do(request); err == nil {
			require.NoError(t, response.Body.Close())
		} else {
			require.False(t, os.IsTimeout(err), "the proxy still holds the request: %v", err)
		}
	}
}

// A 4xx promises that a write does not apply, which HAProxy cannot know while it awaits the server's response.
func TestProxyGivesNo4xxForAForwardedWrite(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	endpoint := c.StartHAProxy(withoutStallDetection...)
	connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	c.Pause(c.ListServers()...)
	defer c.Resume(c.ListServers()...)
	_, err = fmt.Fprint(connection, "PUT /bucket/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4\r\n\r\ndata")
	require.NoError(t, err)
	time.Sleep(200 * time.Millisecond) // HAProxy drops a request that it has not forwarded yet.
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, _ := io.ReadAll(connection) // The connection may be reset.
	require.NotRegexp(t, `^HTTP/1.1 4`, string(response))
}

// boto3 omits the body of a refused upload, so HAProxy would discard the connection's next request in its place.
func TestProxyClosesTheConnectionOfAnUploadThatIsRefusedBeforeItsBody(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	endpoint := c.StartHAProxy(withoutStallDetection...)
	for headers, expectsClose := range map[string]bool{
		"Content-Length: 0": false,
		"Expect: 100-continue\r\nContent-Length: 5000000":    true,
		"Expect: 100-continue\r\nTransfer-Encoding: chunked": true,
	} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "PUT /bucket/key HTTP/1.1\r\nHost: localhost\r\n%s\r\n\r\n", headers)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, headers)
		require.Equal(t, expectsClose, response.Close, headers)
	}
}

// newUnreachableServer returns the URL of a server that never answers a PUT. After the first one it sets isUnreachable,
// refuses new connections and aborts health checks, but keeps the connection of the PUT, as a host without a route does.
func newUnreachableServer(t *testing.T, isUnreachable *atomic.Bool) string {
	var hasUpload atomic.Bool
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			hasUpload.Store(true)
			isUnreachable.Store(true)
			_ = server.Listener.Close() // fails only if it is repeated
			<-t.Context().Done()
		} else if hasUpload.Load() {
			panic(http.ErrAbortHandler)
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestProxyEndsTheRequestsOfAServerWhoseChecksFailImmediately(t *testing.T) {
	t.Parallel()
	c := cluster.Initialize(t, cluster.Options{})
	var isUnreachable atomic.Bool
	for server := range c.Endpoints {
		c.Endpoints[server] = newUnreachableServer(t, &isUnreachable)
	}
	requireProxyEndsUploads(t, c, &isUnreachable)
}
