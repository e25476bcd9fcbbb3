package s3api

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/virtualtime"
)

func TestUploadMustSustainMinimumRate(t *testing.T) {
	for bytesPerSecond, expectTimeout := range map[int]bool{1000: true, 1200: false} {
		virtualtime.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			go func() {
				defer client.Close()
				for range 300 {
					time.Sleep(time.Second)
					_, _ = client.Write(make([]byte, bytesPerSecond))
				}
			}()
			_, err := io.Copy(io.Discard, &bodyReader{source: server, connection: &connection{Conn: server}})
			if expectTimeout {
				assert.Equal(t, "RequestTimeout", classifyError(err).code)
			} else {
				assert.NoError(t, err)
			}
			server.Close()
			time.Sleep(time.Hour)
		})
	}
}

func TestStalledDownloadTimesOut(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		_, server := net.Pipe()
		started := time.Now()
		_, err := (&connection{Conn: server}).Write([]byte("unread"))
		assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		assert.Equal(t, downloadStallTimeout, time.Since(started))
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
	parent := attachConnection(t.Context(), accepted)
	ctx := &disconnectContext{parent, findConnection(parent)}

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

func TestTLSResponseIsOneSocketWrite(t *testing.T) {
	var writeCount atomic.Int64
	body := strings.Repeat("0123456789", 6500)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writeCount.Store(0)
		assert.NoError(t, newRequest(nil, w, r).writeEncodedXML(http.StatusOK, []byte(body)))
	}))
	server.Listener = newLimitedListener(server.Listener, 2)
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx = attachConnection(ctx, conn)
		findConnection(ctx).Conn = countingConn{findConnection(ctx).Conn, &writeCount}
		return ctx
	}
	server.StartTLS()
	defer server.Close()

	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Equal(t, body, string(received))
	assert.EqualValues(t, 1, writeCount.Load())
}
