// Package testmesh connects transports, without the layers above them, in virtual time.
package testmesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

// MethodDiscard replies with an empty payload.
const MethodDiscard = rpc.FirstTestMethod

// Mesh is a set of transports on a memnet with a round trip of 1 ms.
type Mesh struct {
	t         *testing.T
	Network   *memnet.Network
	Addresses []string
	Servers   []*transport.Transport
}

// Run runs test in a synctest bubble, once serverCount transports have connected.
func Run(t *testing.T, serverCount int, test func(*testing.T, *Mesh)) {
	virtualtime.Test(t, func(t *testing.T) {
		m := &Mesh{t: t, Network: memnet.New(1), Addresses: make([]string, serverCount), Servers: make([]*transport.Transport, serverCount)}
		for index := range m.Addresses {
			m.Addresses[index] = fmt.Sprint("server", index)
		}
		m.Network.SetDefaultLink(memnet.Link{Delay: 500 * time.Microsecond})
		for index := range m.Servers {
			m.StartServer(index, time.Now)
		}
		time.Sleep(100 * time.Millisecond)
		test(t, m)
	})
}

// StartServer starts a new process of the server with this index. The previous one must be closed.
func (m *Mesh) StartServer(index int, readWallClock func() time.Time) {
	address := m.Addresses[index]
	listener, err := m.Network.Listen(address)
	require.NoError(m.t, err)
	server, err := transport.New(transport.Options{
		Self: index, Addresses: m.Addresses, Listener: listener, Dial: m.Network.Dialer(address),
		Secret: []byte("secret"), ReadWallClock: readWallClock,
	})
	require.NoError(m.t, err)
	m.t.Cleanup(server.Close)
	server.Handle(MethodDiscard, func(r *transport.Request) { r.Reply() })
	server.Start()
	m.Servers[index] = server
}

// StartCall calls MethodDiscard of peer from server 0, and returns the channel that receives the outcome.
func (m *Mesh) StartCall(peer int) <-chan error {
	outcome := make(chan error, 1)
	m.Servers[0].Go(peer, transport.Small, MethodDiscard, 0, func(_ transport.Payload, err error) { outcome <- err })
	return outcome
}
