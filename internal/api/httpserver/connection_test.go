package httpserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
			for _, piece := range [][]byte{data[:1000], data[1000:]} {
				n, err := conn.Write(piece)
				assert.NoError(t, err)
				assert.Equal(t, len(piece), n)
			}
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

// closeWithUnsentBytes closes a connection whose socket buffers are full, and returns the number of bytes in them.
func closeWithUnsentBytes(t *testing.T) (client net.Conn, server *Connection, writtenCount int) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := newLimitedListener(socket, 1)
	t.Cleanup(func() { _ = listener.Close() })
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server = accepted.(*Connection)
	writtenCount, _ = server.writer.TryWrite(make([]byte, 16<<20))
	waitForAcknowledgments(server)
	require.NoError(t, server.Close())
	return client, server, writtenCount
}

// waitForAcknowledgments sleeps in real time, in which the client's kernel delays them.
func waitForAcknowledgments(c *Connection) {
	for c.readTCPInfo().Unacked > 0 {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 1e6}, nil) // An interruption only shortens the sleep.
	}
}

func isSocketOpen(c *Connection) bool { return c.controlSocket(func(uintptr) {}) == nil }

func TestSocketWithUnsentBytesStaysOpenForTheDownloadTimeout(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		_, server, _ := closeWithUnsentBytes(t)
		time.Sleep(downloadTimeout - unsentPollInterval)
		require.True(t, isSocketOpen(server))
		time.Sleep(100 * downloadTimeout) // The kernel can still make progress, in real time.
		require.False(t, isSocketOpen(server))
	})
}

func TestSocketWithUnsentBytesIsClosedEarly(t *testing.T) {
	for name, endWait := range map[string]func(t *testing.T, client net.Conn, server *Connection, writtenCount int){
		"complete download": func(t *testing.T, client net.Conn, server *Connection, writtenCount int) {
			received, err := io.ReadAll(client)
			require.NoError(t, err)
			require.Equal(t, writtenCount, len(received))
			waitForAcknowledgments(server)
		},
		"reset": func(t *testing.T, client net.Conn, server *Connection, _ int) {
			require.NoError(t, client.Close())
			_, err := server.Conn.Read(make([]byte, 1)) // waits for the reset
			require.Error(t, err)
		},
		"eviction": func(t *testing.T, _ net.Conn, server *Connection, _ int) {
			require.Equal(t, 1, server.listener.evictIdleConnections())
		},
		"shutdown": func(t *testing.T, _ net.Conn, server *Connection, _ int) {
			require.NoError(t, (&Server{server: &http.Server{}, listener: server.listener}).Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				client, server, writtenCount := closeWithUnsentBytes(t)
				time.Sleep(time.Minute)
				require.True(t, isSocketOpen(server))
				endWait(t, client, server, writtenCount)
				time.Sleep(2 * unsentPollInterval)
				require.False(t, isSocketOpen(server))
				require.Empty(t, server.listener.listIdleConnections())
			})
		})
	}
}

func TestShutdownWaitsForAnUnsentResponse(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		client, conn, writtenCount := closeWithUnsentBytes(t)
		conn.SetRequestNumber(1)
		require.NoError(t, conn.listener.Close()) // as http.Server.Shutdown does after Serve
		result := make(chan error, 1)
		go func() { result <- (&Server{server: &http.Server{}, listener: conn.listener}).Shutdown(t.Context()) }()
		time.Sleep(time.Minute)
		require.Empty(t, result, "Shutdown returned before the client had read the response")
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Equal(t, writtenCount, len(received))
		require.NoError(t, <-result)
	})
}

func TestShutdownAbandonsAnUnsentResponseAtItsTimeout(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		_, conn, _ := closeWithUnsentBytes(t)
		conn.SetRequestNumber(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, (&Server{server: &http.Server{}, listener: conn.listener}).Shutdown(ctx), context.DeadlineExceeded)
		time.Sleep(unsentPollInterval)
		require.False(t, isSocketOpen(conn))
	})
}
