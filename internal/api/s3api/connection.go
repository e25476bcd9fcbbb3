package s3api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/buffer"
	"skerry/internal/base/stall"
)

const (
	batchBufferBytes = 128 << 10
	// maxBatchedWriteBytes admits a full TLS record. Larger writes go to writev without a copy.
	maxBatchedWriteBytes = 17 << 10
)

// limitedListener bounds the number of open connections. Unlike
// netutil.LimitListener, it keeps writev and CloseWrite of the socket reachable.
type limitedListener struct {
	net.Listener
	slots  *semaphore.Weighted
	ctx    context.Context
	cancel context.CancelFunc
}

func newLimitedListener(listener net.Listener, maxConnections int) *limitedListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{listener, semaphore.NewWeighted(int64(maxConnections)), ctx, cancel}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	if l.slots.Acquire(l.ctx, 1) != nil {
		return nil, net.ErrClosed
	}
	release := sync.OnceFunc(func() { l.slots.Release(1) })
	socket, err := l.Listener.Accept()
	if err != nil {
		release()
		return nil, err
	}
	return &connection{Conn: socket, releaseSlot: release}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// connection is a client socket below TLS. It applies downloadStallTimeout and
// merges the writes between beginBatch and endBatch into one system call:
// net/http splits a response at 4 KiB, and TLS writes each record separately.
type connection struct {
	net.Conn
	releaseSlot   func()
	cancelContext context.CancelFunc // cancels the requests on this connection
	// hasExplicitDeadline is true while a caller's write deadline overrides downloadStallTimeout.
	hasExplicitDeadline atomic.Bool

	stalls           *stall.Monitor
	nextRequestAfter time.Duration // by stalls; the next request is sent after this time

	writeMutex sync.Mutex // protects batch; TLS can write alerts from the reading goroutine
	batch      []byte     // nil outside a batch
}

type connectionKey struct{}

func attachConnection(ctx context.Context, conn net.Conn, stalls *stall.Monitor) context.Context {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	conn.(*connection).recordEstablishment(stalls)
	ctx, conn.(*connection).cancelContext = context.WithCancel(ctx)
	return context.WithValue(ctx, connectionKey{}, conn)
}

// findConnection returns nil for a request that did not arrive through a Server.
func findConnection(ctx context.Context) *connection {
	conn, _ := ctx.Value(connectionKey{}).(*connection)
	return conn
}

func (c *connection) beginBatch() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.batch = buffer.Get(batchBufferBytes)[:0]
}

func (c *connection) endBatch() (err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	batch := c.batch
	c.batch = nil
	if len(batch) > 0 {
		_, err = c.writeSocket(batch)
	}
	buffer.Put(batch)
	if err != nil {
		// net/http counted the batch as sent, and would reuse the connection.
		_ = c.Conn.Close()
	}
	return err
}

func (c *connection) Write(p []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(p) <= min(maxBatchedWriteBytes, cap(c.batch)-len(c.batch)) {
		c.batch = append(c.batch, p...)
		return len(p), nil
	}
	return c.writeSocket(p)
}

// writeSocket sends the batched bytes and then p. It returns the count written from p.
func (c *connection) writeSocket(p []byte) (int, error) {
	if !c.hasExplicitDeadline.Load() {
		if err := c.Conn.SetWriteDeadline(time.Now().Add(downloadStallTimeout)); err != nil {
			return 0, err
		}
	}
	batchedCount := len(c.batch)
	if batchedCount == 0 {
		return c.Conn.Write(p)
	}
	vector := net.Buffers{c.batch, p}
	c.batch = c.batch[:0]
	n, err := vector.WriteTo(c.Conn)
	return max(0, int(n)-batchedCount), err
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.hasExplicitDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

// CloseWrite lets net/http deliver an error response before it drops an unread request body.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *connection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
