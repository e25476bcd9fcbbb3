package clients_test

import (
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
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
