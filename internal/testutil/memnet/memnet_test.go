package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

func connectPair(t *testing.T, network *Network) (client, server net.Conn) {
	listener, err := network.Listen("server")
	require.NoError(t, err)
	client, err = network.Dialer("client")(t.Context(), "server")
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return client, server
}

func measureTransfer(t *testing.T, from, to net.Conn, size int) time.Duration {
	start := time.Now()
	_, err := from.Write(make([]byte, size))
	require.NoError(t, err)
	_, err = io.ReadFull(to, make([]byte, size))
	require.NoError(t, err)
	return time.Since(start)
}

func TestDelayAndBandwidthApplyPerDirection(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		network := New(1)
		network.SetLink("client", "server", Link{Delay: 10 * time.Millisecond, BytesPerSecond: 1_000_000})
		client, server := connectPair(t, network)
		require.Equal(t, 510*time.Millisecond, measureTransfer(t, client, server, 500_000))
		require.Zero(t, measureTransfer(t, server, client, 500_000))
		network.SetIngressBandwidth("client", 500_000)
		require.Equal(t, time.Second, measureTransfer(t, server, client, 500_000))
	})
}

func TestJitterDependsOnlyOnSeed(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		measureJitter := func(seed uint64) time.Duration {
			network := New(seed)
			network.SetDefaultLink(Link{Jitter: time.Second})
			client, server := connectPair(t, network)
			return measureTransfer(t, client, server, 1)
		}
		expected := measureJitter(1)
		require.Equal(t, expected, measureJitter(1))
		require.NotEqual(t, expected, measureJitter(2))
	})
}

func TestBlackholeDelaysOneDirection(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		network := New(1)
		client, server := connectPair(t, network)
		network.SetBlackhole("client", "server", true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := network.Dialer("client")(ctx, "server")
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.AfterFunc(time.Second, network.ClearFaults)
		require.Zero(t, measureTransfer(t, server, client, 1))
		require.Equal(t, time.Second, measureTransfer(t, client, server, 1))
	})
}

func TestPausedHostBuffersBoundedInput(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		network := New(1)
		client, server := connectPair(t, network)
		start := time.Now()
		network.Pause("server")
		time.AfterFunc(time.Minute, func() { network.Resume("server") })

		require.NoError(t, client.SetWriteDeadline(start.Add(time.Second)))
		_, err := client.Write(make([]byte, 2*pipeCapacity))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, client.Close())
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Len(t, received, pipeCapacity)
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestResetBreaksBothEnds(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		network := New(1)
		client, server := connectPair(t, network)
		time.AfterFunc(time.Second, func() { network.ResetConnections("server", "client") })
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = server.Write([]byte{1})
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = network.Dialer("client")(t.Context(), "server")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
