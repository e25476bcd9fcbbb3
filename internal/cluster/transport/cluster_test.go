package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/rpc"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

const (
	methodEcho    rpc.Method = iota + 1
	methodDiscard            // replies with an empty payload
	methodHold               // passes the request to the test
	methodUnknown
	methodHoldBundle
)

type heldRequest struct {
	*Request
	body []byte
}

// testCluster is a set of transports on a memnet with a round trip of 1 ms.
type testCluster struct {
	t         *testing.T
	network   *memnet.Network
	addresses []string
	servers   []*Transport
	held      chan heldRequest
}

// runCluster runs test in a synctest bubble with serverCount connected transports.
func runCluster(t *testing.T, serverCount int, test func(*testing.T, *testCluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: memnet.New(1), servers: make([]*Transport, serverCount), held: make(chan heldRequest, 1<<16)}
		c.network.SetDefaultLink(memnet.Link{Delay: 500 * time.Microsecond})
		for index := range serverCount {
			c.addresses = append(c.addresses, fmt.Sprintf("server%d", index))
		}
		for index := range serverCount {
			c.startServer(index)
		}
		time.Sleep(100 * time.Millisecond)
		test(t, c)
	})
}

func (c *testCluster) startServer(index int, modifiers ...func(*Options)) {
	listener, err := c.network.Listen(c.addresses[index])
	require.NoError(c.t, err)
	options := Options{Self: index, Addresses: c.addresses, Listener: listener, Dial: c.network.Dialer(c.addresses[index]), Secret: []byte("secret")}
	for _, modify := range modifiers {
		modify(&options)
	}
	server := newEchoServer(c.t, options)
	server.Handle(methodHold, func(r *Request) { c.held <- heldRequest{r, r.Payload.Keep()} })
	server.HandleBundles(methodHoldBundle, methodHold, nil)
	server.Start()
	c.servers[index] = server
}

func newEchoServer(tb testing.TB, options Options) *Transport {
	server, err := New(options)
	require.NoError(tb, err)
	tb.Cleanup(server.Close)
	server.Handle(methodEcho, func(r *Request) { r.ReplyOwned(r.Payload.Keep()) })
	server.Handle(methodDiscard, func(r *Request) { r.Reply() })
	return server
}

// startCall calls Go on server 0 and returns the channel that receives the result.
func (c *testCluster) startCall(peer int, class Class, method rpc.Method, timeout time.Duration, body []byte) <-chan callResult {
	waiter := newCallWaiter()
	c.servers[0].Go(peer, class, method, timeout, waiter.done, body)
	return waiter.results
}

// runLocalAndRemote runs test with server 0 as its own peer, and with another server.
func runLocalAndRemote(t *testing.T, test func(t *testing.T, c *testCluster, peer int)) {
	for peer, name := range []string{"local", "remote"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *testCluster) { test(t, c, peer) })
		})
	}
}
