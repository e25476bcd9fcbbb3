package transport

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
)

func listenOnLoopback(tb testing.TB, count int) (listeners []*net.TCPListener, addresses []string) {
	for range count {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(tb, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	return listeners, addresses
}

func waitUntilConnected(tb testing.TB, server *Transport) {
	require.Eventually(tb, func() bool {
		return !slices.ContainsFunc(server.PeerStats(), func(stats PeerStats) bool { return !stats.Connected })
	}, time.Minute, 5*time.Millisecond)
}

// startTCPServers returns connected transports whose methodHold runs holdHandler.
func startTCPServers(tb testing.TB, count int, holdHandler func(*Request)) (servers []*Transport) {
	listeners, addresses := listenOnLoopback(tb, count)
	for index, listener := range listeners {
		server := newEchoServer(tb, Options{Self: index, Addresses: addresses, Listener: listener, Secret: []byte("secret")})
		server.Handle(methodHold, holdHandler)
		server.Start()
		servers = append(servers, server)
	}
	for _, server := range servers {
		waitUntilConnected(tb, server)
	}
	return servers
}

func TestConcurrentCallsOverTCP(t *testing.T) {
	servers := startTCPServers(t, 2, nil)
	var workers sync.WaitGroup
	for index := range 16 {
		workers.Go(func() {
			for size := 1; size < 4<<20; size = 3*size + index {
				body := testbytes.Generate(index, size)
				reply, err := servers[index%2].Call(t.Context(), 1-index%2, Class(index/4), methodEcho, body)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(body, reply), "size=%d", size)
			}
		})
	}
	workers.Wait()
}

func TestFullSocketBlocksOnlyItsOwnPeer(t *testing.T) {
	const messageCount = 1000
	received := make(chan []byte)
	// Blocking the read loop fills the socket buffers, as a stopped process does.
	servers := startTCPServers(t, 3, func(r *Request) {
		select {
		case received <- r.Payload.Keep():
		case <-t.Context().Done():
		}
	})
	for index := range messageCount {
		servers[0].Notify(1, Small, methodHold, testbytes.Generate(index, 8<<10))
		if index%4 == 0 {
			_, err := servers[0].Call(t.Context(), 2, Small, methodEcho)
			require.NoError(t, err)
		}
	}
	require.Positive(t, servers[0].PeerStats()[1].QueuedBytes[Small])
	for index := range messageCount {
		require.Equal(t, testbytes.Generate(index, 8<<10), <-received)
	}
}
