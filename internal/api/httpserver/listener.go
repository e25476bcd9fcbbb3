package httpserver

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/fair"
)

const (
	// minIdleTime protects a connection from eviction while its client sends a request or receives
	// the end of a response. A flood of idle connections drains at one limit's worth in this time.
	minIdleTime = 250 * time.Millisecond
	// One search for idle connections closes up to 1/evictionDivisor of the limit, to amortize its cost.
	evictionDivisor = 64

	// excessClientWaitTimeout lets prompt clients pass while slow ones fill limitedListener.clientWaits.
	excessClientWaitTimeout = time.Second

	// Values of Connection.idleSince that are not times.
	connectionActive  = -1
	connectionEvicted = -2
)

var (
	// ErrConnectionLimit means that too many connections carry a request or a transfer.
	ErrConnectionLimit = errors.New("the server has too many active connections; reduce the request rate")
	// ErrEvicted means that an idle connection was closed for a new one.
	ErrEvicted = errors.New("the idle connection was closed at the connection limit")
)

// limitedListener bounds the number of open connections without locking out new clients.
//
// A connection is active while it carries an authenticated S3 request, and otherwise idle. At the
// limit, the longest idle connections are closed. Active connections have a smaller limit, and
// those that wait for their clients a smaller one still, which leaves room for health checks and small requests.
type limitedListener struct {
	net.Listener
	maxConnections int
	startedAt      time.Time
	ctx            context.Context
	cancel         context.CancelFunc
	// sendContext outlasts Close. Its end closes the sockets that are open only for their unsent bytes.
	sendContext context.Context
	cancelSends context.CancelFunc

	// clientWaits counts the transfers, and the other requests while they wait for their clients.
	activeRequests, clientWaits, transfers *quota
	// isFull is set while a new connection waits for room. Responses then end their connections.
	isFull atomic.Bool
	// removals signals that a connection was closed.
	removals chan struct{}

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

func newLimitedListener(listener net.Listener, maxConnections int) *limitedListener {
	ctx, cancel := context.WithCancel(context.Background())
	sendContext, cancelSends := context.WithCancel(context.Background())
	reserve := maxConnections / 32
	return &limitedListener{
		Listener:       listener,
		maxConnections: maxConnections,
		startedAt:      time.Now(),
		ctx:            ctx,
		cancel:         cancel,
		sendContext:    sendContext,
		cancelSends:    cancelSends,
		activeRequests: newQuota(maxConnections-maxConnections/8, reserve),
		clientWaits:    newQuota(maxConnections-3*maxConnections/16, reserve),
		transfers:      newQuota(maxConnections-maxConnections/4, reserve),
		removals:       make(chan struct{}, 1),
		connections:    make(map[*Connection]struct{}),
	}
}

// Accept takes the socket first, so that connections are closed only for a client that is waiting.
func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := newConnection(socket, l)
	defer l.isFull.Store(false)
	for !l.tryAddConnection(conn) {
		if l.evictIdleConnections() > 0 {
			continue
		}
		l.isFull.Store(true)
		select {
		case <-l.removals:
		case <-time.After(minIdleTime / 4):
		case <-l.ctx.Done():
			_ = socket.Close() // nothing was written
			return nil, net.ErrClosed
		}
	}
	return conn, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *limitedListener) tryAddConnection(conn *Connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.maxConnections {
		return false
	}
	conn.markIdle()
	l.connections[conn] = struct{}{}
	return true
}

func (l *limitedListener) removeConnection(conn *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, conn)
	select {
	case l.removals <- struct{}{}:
	default:
	}
}

func (l *limitedListener) listConnections() []*Connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.connections))
}

type idleConnection struct {
	connection *Connection
	since      int64
}

func (l *limitedListener) listIdleConnections() (idle []idleConnection) {
	latest := int64(time.Since(l.startedAt) - minIdleTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for conn := range l.connections {
		if since := conn.idleSince.Load(); 0 <= since && since <= latest {
			idle = append(idle, idleConnection{connection: conn, since: since})
		}
	}
	return idle
}

func (l *limitedListener) evictIdleConnections() (evictedCount int) {
	idle := l.listIdleConnections()
	slices.SortFunc(idle, func(a, b idleConnection) int { return cmp.Compare(a.since, b.since) })
	for _, candidate := range idle[:min(len(idle), 1+l.maxConnections/evictionDivisor)] {
		// The swap fails if a request has begun since the search.
		if candidate.connection.idleSince.CompareAndSwap(candidate.since, connectionEvicted) {
			_ = candidate.connection.Close() // fails only if it is closed already
			evictedCount++
		}
	}
	return evictedCount
}

func (c *Connection) markIdle() { c.idleSince.Store(int64(time.Since(c.listener.startedAt))) }

// Activate protects the connection of an authenticated request from eviction. Deactivate must follow a success.
func (c *Connection) Activate(owner fair.Owner) error {
	c.owner.Store(uint32(owner))
	if !c.listener.activeRequests.tryAcquire(owner) {
		return ErrConnectionLimit
	}
	if c.idleSince.Swap(connectionActive) == connectionEvicted {
		c.Deactivate()
		return ErrEvicted
	}
	return nil
}

func (c *Connection) getOwner() fair.Owner { return fair.Owner(c.owner.Load()) }

// Deactivate makes the connection idle again.
func (c *Connection) Deactivate() {
	c.listener.activeRequests.release(c.getOwner())
	c.markIdle()
}

// StartTransfer counts the connection against the limit of streamed transfers. FinishTransfer must follow a success.
func (c *Connection) StartTransfer() error {
	if !c.listener.transfers.tryAcquire(c.getOwner()) {
		return ErrConnectionLimit
	}
	if !c.listener.clientWaits.tryAcquire(c.getOwner()) {
		c.listener.transfers.release(c.getOwner())
		return ErrConnectionLimit
	}
	c.isStreaming.Store(true)
	return nil
}

// FinishTransfer undoes StartTransfer.
func (c *Connection) FinishTransfer() {
	c.isStreaming.Store(false)
	c.listener.clientWaits.release(c.getOwner())
	c.listener.transfers.release(c.getOwner())
}

// BeginClientWait precedes a read or write that may wait for the client. If too many active
// connections wait already, this one is closed unless finish follows within excessClientWaitTimeout.
func (c *Connection) BeginClientWait() (finish func()) {
	if c.idleSince.Load() != connectionActive || c.isStreaming.Load() {
		return func() {}
	}
	if owner := c.getOwner(); c.listener.clientWaits.tryAcquire(owner) {
		return func() { c.listener.clientWaits.release(owner) }
	}
	timer := time.AfterFunc(excessClientWaitTimeout, func() { _ = c.Close() }) // Close fails only if it is repeated.
	return func() { timer.Stop() }
}

// IsListenerFull reports whether a new client waits for room. A response should then end its connection.
func (c *Connection) IsListenerFull() bool { return c.listener.isFull.Load() }
