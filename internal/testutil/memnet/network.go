// Package memnet is an in-memory stream network with fault injection, for tests
// that run inside a testing/synctest bubble.
//
// A host is identified by the address on which it listens. Connections behave
// like TCP: bytes arrive in order or the connection breaks.
package memnet

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// Link describes one direction between two hosts. The zero value is an ideal link.
type Link struct {
	// Delay is the one-way latency.
	Delay time.Duration
	// Jitter is the upper bound of a random addition to Delay.
	Jitter time.Duration
	// BytesPerSecond is the bandwidth; 0 means unlimited.
	BytesPerSecond int64
}

type route struct{ from, to string }

type routeState struct {
	link       *Link // nil selects the default link
	blackholed bool
	random     *rand.Rand
	busyUntil  time.Time
}

type hostState struct {
	listener *listener
	paused   bool
	// The ingress bandwidth is shared by all routes to the host.
	ingressBytesPerSecond int64
	ingressBusyUntil      time.Time
}

// Network connects hosts. It is safe for concurrent use.
type Network struct {
	seed uint64

	mutex       sync.Mutex // guards all state of the network and its connections
	changed     *sync.Cond // wakes Dial and Accept
	defaultLink Link
	hosts       map[string]*hostState
	routes      map[route]*routeState
	pipes       []*pipe // a slice, so that the order of wakeups does not depend on addresses
}

// New returns a network of ideal links. seed determines each link's jitter.
func New(seed uint64) *Network {
	n := &Network{seed: seed, hosts: map[string]*hostState{}, routes: map[route]*routeState{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

func (n *Network) getHost(address string) *hostState {
	if n.hosts[address] == nil {
		n.hosts[address] = &hostState{}
	}
	return n.hosts[address]
}

func (n *Network) getRoute(r route) *routeState {
	if n.routes[r] == nil {
		hash := fnv.New64a()
		hash.Write([]byte(r.from + "\x00" + r.to))
		n.routes[r] = &routeState{random: rand.New(rand.NewPCG(n.seed, hash.Sum64()))}
	}
	return n.routes[r]
}

// applyChange runs change under the mutex and wakes all blocked operations.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.Broadcast()
	for _, p := range n.pipes {
		p.changed.Broadcast()
	}
}

// SetDefaultLink configures all directions for which SetLink was not called.
func (n *Network) SetDefaultLink(link Link) {
	n.applyChange(func() { n.defaultLink = link })
}

// SetLink configures the direction from one host to another.
func (n *Network) SetLink(from, to string, link Link) {
	n.applyChange(func() { n.getRoute(route{from, to}).link = &link })
}

// SetIngressBandwidth limits the total rate at which host receives; 0 means unlimited.
func (n *Network) SetIngressBandwidth(host string, bytesPerSecond int64) {
	n.applyChange(func() { n.getHost(host).ingressBytesPerSecond = bytesPerSecond })
}

// SetBlackhole stops or resumes delivery from one host to another. As with TCP
// retransmission, the bytes of a surviving connection arrive afterwards. Dials
// between the two hosts block in both directions.
func (n *Network) SetBlackhole(from, to string, blackholed bool) {
	n.applyChange(func() { n.getRoute(route{from, to}).blackholed = blackholed })
}

// Pause blocks every Read, Write, Dial and Accept of host until Resume. Like a
// stopped process, the host still buffers incoming connections and bytes. Its
// goroutines and timers keep running.
func (n *Network) Pause(host string) {
	n.applyChange(func() { n.getHost(host).paused = true })
}

// Resume undoes Pause.
func (n *Network) Resume(host string) {
	n.applyChange(func() { n.getHost(host).paused = false })
}

// ClearFaults removes all blackholes and resumes all hosts.
func (n *Network) ClearFaults() {
	n.applyChange(func() {
		for _, state := range n.routes {
			state.blackholed = false
		}
		for _, host := range n.hosts {
			host.paused = false
		}
	})
}

// ResetConnections breaks the connections between two hosts and discards their unread bytes.
func (n *Network) ResetConnections(first, second string) {
	n.applyChange(func() {
		for _, p := range n.pipes {
			if p.route == (route{first, second}) || p.route == (route{second, first}) {
				p.reset = true
			}
		}
	})
}

// Listen returns the listener of the host with the given address.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host := n.getHost(address)
	if host.listener != nil {
		return nil, fmt.Errorf("listen on address=%q: %w", address, syscall.EADDRINUSE)
	}
	host.listener = &listener{network: n, host: host, address: address}
	return host.listener, nil
}

// Dialer returns the dial function of the host with the address from.
func (n *Network) Dialer(from string) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := n.connectHosts(ctx, from, address)
		if err != nil {
			return nil, fmt.Errorf("dial address=%q: %w", address, err)
		}
		return conn, nil
	}
}

func (n *Network) connectHosts(ctx context.Context, from, to string) (net.Conn, error) {
	stop := context.AfterFunc(ctx, func() { broadcastLocking(n.changed) })
	defer stop()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	forward, backward := route{from, to}, route{to, from}
	for ctx.Err() == nil && (n.getHost(from).paused || n.getRoute(forward).blackholed || n.getRoute(backward).blackholed) {
		n.changed.Wait()
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	listener := n.getHost(to).listener
	if listener == nil {
		return nil, syscall.ECONNREFUSED
	}
	outbound, inbound := n.newPipe(forward), n.newPipe(backward)
	listener.backlog = append(listener.backlog, &conn{network: n, input: outbound, output: inbound})
	n.changed.Broadcast()
	return &conn{network: n, input: inbound, output: outbound}, nil
}

// broadcastLocking takes the lock of cond so that a goroutine that is about to
// wait cannot miss the broadcast.
func broadcastLocking(cond *sync.Cond) {
	cond.L.Lock()
	defer cond.L.Unlock()
	cond.Broadcast()
}

type hostAddress string

func (a hostAddress) Network() string { return "memnet" }
func (a hostAddress) String() string  { return string(a) }

type listener struct {
	network *Network
	host    *hostState
	address string
	backlog []*conn
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for l.host.listener == l {
		if len(l.backlog) > 0 && !l.host.paused {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
		l.network.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.host.listener != l {
		return net.ErrClosed
	}
	l.host.listener = nil
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.network.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return hostAddress(l.address) }
