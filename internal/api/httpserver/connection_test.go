package httpserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
