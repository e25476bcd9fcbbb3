package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/rawsocket"
	"skerry/internal/base/stall"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/virtualtime"
)

func TestStalledDownloadTimesOut(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		_, server := net.Pipe()
		started := time.Now()
		_, err := (&Connection{Conn: server}).Write([]byte("unread"))
		assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		assert.Equal(t, downloadTimeout, time.Since(started))
	})
}

func TestSlowDownloadOutlastsTheStallTimeout(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		data := testbytes.Generate(8<<20, 8<<20)
		go func() {
			defer server.Close()
			conn := &Connection{Conn: server}
			conn.beginBatch(len(data), true)
			for _, piece := range [][]byte{data[:1000], data[1000:]} {
				n, err := conn.Write(piece)
				assert.NoError(t, err)
				assert.Equal(t, len(piece), n)
			}
			assert.NoError(t, conn.endBatch())
		}()
		var received bytes.Buffer
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(&received, client, 4<<10)
		}
		assert.True(t, bytes.Equal(data, received.Bytes()), "received %d of %d bytes", received.Len(), len(data))
	})
}

func TestDisconnectIsDetectedBehindUnreadData(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := newLimitedListener(listener, 1).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	parent := attachConnection(t.Context(), accepted, stall.NewMonitor())
	ctx := FindConnection(parent).WatchDisconnection(parent)

	_, err = io.WriteString(client, "unread request")
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return ctx.Err() != nil }, 10*time.Second, time.Millisecond)
	assert.ErrorIs(t, parent.Err(), context.Canceled)
}

type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConn) Write(p []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(p)
}

type countingRawConn struct {
	syscall.RawConn
	writeCount *atomic.Int64
}

func (c countingRawConn) Write(write func(descriptor uintptr) bool) error {
	c.writeCount.Add(1)
	return c.RawConn.Write(write)
}

func startBodyServer(t testing.TB, body []byte, useTLS bool, attach func(context.Context, net.Conn) context.Context) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		var err error
		if conn := FindConnection(r.Context()); conn != nil {
			_, err = conn.WriteResponse(w, body, useTLS)
		} else {
			_, err = w.Write(body)
		}
		assert.NoError(t, err)
	}))
	server.Listener = newLimitedListener(server.Listener, 2)
	server.Config.ConnContext = attach
	if useTLS {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	return server
}

func downloadBody(t testing.TB, server *httptest.Server, output io.Writer) {
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	require.NoError(t, err)
}

func TestTLSResponseIsOneSocketWrite(t *testing.T) {
	var writeCount atomic.Int64
	body := strings.Repeat("0123456789", 6500)
	server := startBodyServer(t, []byte(body), true, func(ctx context.Context, conn net.Conn) context.Context {
		ctx = attachConnection(ctx, conn, stall.NewMonitor())
		accepted := FindConnection(ctx)
		accepted.Conn = countingConn{Conn: accepted.Conn, writeCount: &writeCount}
		accepted.writer = rawsocket.NewWriter(countingRawConn{RawConn: accepted.raw, writeCount: &writeCount})
		return ctx
	})
	// An http.Client replaces its connection after a scheduling delay of 50 ms, which adds a handshake.
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	defer conn.Close()
	reader := bufio.NewReader(conn)
	requestBody := func() string {
		_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		received, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(received)
	}
	requestBody()
	writeCount.Store(0) // excludes the handshake
	assert.Equal(t, body, requestBody())
	assert.EqualValues(t, 1, writeCount.Load())
}

// BenchmarkResponse measures one round trip, client included, with and without write batching.
func BenchmarkResponse(b *testing.B) {
	for _, useTLS := range []bool{false, true} {
		for _, size := range []int{1 << 10, 16 << 10, 64 << 10, 1 << 20} {
			for _, batched := range []bool{false, true} {
				b.Run(fmt.Sprintf("tls=%t/size=%d/batched=%t", useTLS, size, batched), func(b *testing.B) {
					server := startBodyServer(b, make([]byte, size), useTLS, func(ctx context.Context, conn net.Conn) context.Context {
						if batched {
							return attachConnection(ctx, conn, stall.NewMonitor())
						}
						return ctx
					})
					for b.Loop() {
						downloadBody(b, server, io.Discard)
					}
				})
			}
		}
	}
}
