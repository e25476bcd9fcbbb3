package httpserver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minIdleTime protects a connection from eviction while its client sends a request or receives
	// the end of a response. A flood of idle connections drains at one limit's worth in this time.
	minIdleTime = 250 * time.Millisecond
	// One search for idle connections closes up to 1/evictionDivisor of the limit, to amortize its cost.
	evictionDivisor = 64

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
// streamed transfers a smaller one still, which leaves room for health checks and small requests.
type limitedListener struct {
	net.Listener
	maxConnections int
	startedAt      time.Time
	ctx            context.Context
	cancel         context.CancelFunc

	activeRequests, transfers quota
	// isFull is set while a new connection waits for room. Responses then end their connections.
	isFull atomic.Bool
	// removals signals that a connection was closed.
	removals chan struct{}

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// quota is a counter with a limit. Nothing waits for it, because to wait would occupy a connection too.
type quota struct {
	limit int64
	used  atomic.Int64
}

func (q *quota) tryAcquire() bool {
	if q.used.Add(1) > q.limit {
		q.release()
		return false
	}
	return true
}

func (q *quota) release() { q.used.Add(-1) }

func newLimitedListener(listener net.Listener, maxConnections int) *limitedListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{
		Listener:       listener,
		maxConnections: maxConnections,
		startedAt:      time.Now(),
		ctx:            ctx,
		cancel:         cancel,
		activeRequests: quota{limit: int64(maxConnections - maxConnections/8)},
		transfers:      quota{limit: int64(maxConnections - maxConnections/4)},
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
func (c *Connection) Activate() error {
	if !c.listener.activeRequests.tryAcquire() {
		return ErrConnectionLimit
	}
	if c.idleSince.Swap(connectionActive) == connectionEvicted {
		c.Deactivate()
		return ErrEvicted
	}
	return nil
}

// Deactivate makes the connection idle again.
func (c *Connection) Deactivate() {
	c.listener.activeRequests.release()
	c.markIdle()
}

// StartTransfer counts the connection against the limit of streamed transfers. FinishTransfer must follow a success.
func (c *Connection) StartTransfer() error {
	if !c.listener.transfers.tryAcquire() {
		return ErrConnectionLimit
	}
	return nil
}

// FinishTransfer undoes StartTransfer.
func (c *Connection) FinishTransfer() { c.listener.transfers.release() }

// IsListenerFull reports whether a new client waits for room. A response should then end its connection.
func (c *Connection) IsListenerFull() bool { return c.listener.isFull.Load() }
