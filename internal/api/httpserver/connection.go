package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"skerry/internal/base/clock"
	"skerry/internal/base/rawsocket"
	"skerry/internal/base/stall"
)

const (
	// initialUnsentBytes bounds the kernel's queue for a client that does not read, which is otherwise
	// the whole send buffer of several megabytes. That costs a fast download a tenth of its rate, so a
	// connection that has taken sustainedAfterBytes gets sustainedUnsentBytes. See journal/s3-connections.md.
	initialUnsentBytes   = 256 << 10
	sustainedUnsentBytes = 1 << 20
	sustainedAfterBytes  = 8 << 20
	// writeRetryInterval is how often a blocked write tests for progress. The kernel wakes a
	// writer only when much of its queue has drained, which takes a slow client minutes.
	writeRetryInterval = 30 * time.Second
	// These bound how often a wait for unsent bytes tests for progress. Most need only one round trip.
	firstUnsentPollInterval = 10 * time.Millisecond
	unsentPollInterval      = time.Second
)

// Connection is a client socket below TLS. It applies downloadTimeout.
type Connection struct {
	net.Conn
	// raw, reader and writer are nil unless Conn is a TCP connection.
	raw    syscall.RawConn
	reader *rawsocket.Reader
	writer *rawsocket.Writer

	listener *limitedListener
	// idleSince is a duration since the listener started, connectionActive or connectionEvicted.
	idleSince     atomic.Int64
	cancelContext context.CancelFunc // cancels the requests on this connection
	owner         atomic.Uint32      // the fair.Owner of the active request
	isStreaming   atomic.Bool        // between StartTransfer and FinishTransfer
	requestNumber atomic.Uint64      // see SetRequestNumber
	// hasExplicitDeadline is true while a caller's write deadline overrides downloadTimeout.
	hasExplicitDeadline atomic.Bool

	stalls           *stall.Monitor
	nextRequestAfter time.Duration // by stalls; the next request is sent after this time

	coalescer    coalescer
	writtenBytes atomic.Int64 // TLS can write alerts from the reading goroutine
}

func newConnection(socket net.Conn, listener *limitedListener) *Connection {
	c := &Connection{Conn: socket, listener: listener}
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		c.raw, _ = tcpSocket.SyscallConn() // fails only for a nil socket
		c.reader = rawsocket.NewReader(c.raw)
		c.writer = rawsocket.NewWriter(c.raw)
	}
	c.limitUnsentBytes(initialUnsentBytes)
	return c
}

type connectionKey struct{}

func attachConnection(ctx context.Context, conn net.Conn, stalls *stall.Monitor) context.Context {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	conn.(*Connection).recordEstablishment(stalls)
	ctx, conn.(*Connection).cancelContext = context.WithCancel(ctx)
	return context.WithValue(ctx, connectionKey{}, conn)
}

// FindConnection returns nil for a request that did not arrive through a Server.
func FindConnection(ctx context.Context) *Connection {
	conn, _ := ctx.Value(connectionKey{}).(*Connection)
	return conn
}

// SetRequestNumber identifies the current request in Server.ListUnsentResponses. number must be positive.
func (c *Connection) SetRequestNumber(number uint64) { c.requestNumber.Store(number) }

func (c *Connection) limitUnsentBytes(limit int) {
	// Both calls fail only for a closed socket, which fails its first read too.
	_ = c.controlSocket(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	})
}

func (c *Connection) Read(p []byte) (int, error) {
	if c.reader == nil {
		return c.Conn.Read(p)
	}
	return c.reader.Read(p)
}

func (c *Connection) writeToSocket(p []byte) (int, error) {
	totalBytes := c.writtenBytes.Add(int64(len(p)))
	wasSustained := totalBytes-int64(len(p)) >= sustainedAfterBytes
	if !wasSustained && totalBytes >= sustainedAfterBytes {
		c.limitUnsentBytes(sustainedUnsentBytes)
	}
	acceptedCount := 0
	if c.writer != nil {
		acceptedCount, _ = c.writer.TryWrite(p) // writeWithTimeout repeats a failed write
	}
	if acceptedCount == len(p) {
		return len(p), nil
	}
	laterCount, err := c.writeWithTimeout(p[acceptedCount:])
	return acceptedCount + laterCount, err
}

// writeWithTimeout waits until the client has accepted p, or nothing for downloadTimeout.
func (c *Connection) writeWithTimeout(p []byte) (writtenCount int, err error) {
	defer c.clearImplicitDeadline()
	defer c.BeginClientWait()()
	// The time is counted in attempts, so that a pause of this process is not charged to the client.
	var blockedDuration time.Duration
	for {
		hasExplicitDeadline := c.hasExplicitDeadline.Load()
		if !hasExplicitDeadline {
			if err := c.Conn.SetWriteDeadline(time.Now().Add(writeRetryInterval)); err != nil {
				return writtenCount, err
			}
		}
		n, err := c.Conn.Write(p[writtenCount:])
		writtenCount += n
		if n > 0 {
			blockedDuration = 0
		}
		blockedDuration += writeRetryInterval
		if !errors.Is(err, os.ErrDeadlineExceeded) || hasExplicitDeadline || blockedDuration >= downloadTimeout {
			return writtenCount, err
		}
	}
}

// clearImplicitDeadline keeps the deadline of writeWithTimeout from failing a later TryWrite.
func (c *Connection) clearImplicitDeadline() {
	if !c.hasExplicitDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Time{}) // fails only for a closed socket
	}
}

func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	c.hasExplicitDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

// CloseWrite lets net/http deliver an error response before it drops an unread request body.
func (c *Connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Close leaves the socket open in the background while it holds the end of a response, because Linux
// resets a closed socket whose client reads nothing for a few minutes. Such a connection still counts
// toward the listener's limit, and an eviction or the end of the server closes it immediately.
func (c *Connection) Close() error {
	isIdle := c.idleSince.Load() >= 0
	if isIdle && c.countUnsentBytes() > 0 && c.listener.sendContext.Err() == nil && c.CloseWrite() == nil {
		go c.closeAfterSending()
		return nil
	}
	return c.closeSocket()
}

// closeAfterSending waits until the client has accepted all bytes, or none for downloadTimeout.
func (c *Connection) closeAfterSending() {
	var blockedDuration time.Duration
	unsentCount := c.countUnsentBytes()
	for interval := firstUnsentPollInterval; unsentCount > 0 && blockedDuration < downloadTimeout; interval = min(2*interval, unsentPollInterval) {
		if !clock.Sleep(c.listener.sendContext, interval) {
			break
		}
		blockedDuration += interval
		if currentCount := c.countUnsentBytes(); currentCount < unsentCount {
			unsentCount, blockedDuration = currentCount, 0
		}
	}
	_ = c.closeSocket() // fails only after an eviction
}

// countUnsentBytes includes the bytes that the client has not acknowledged, which the kernel may have to send again.
// It returns 0 for a connection that is closed or reset.
func (c *Connection) countUnsentBytes() (byteCount int) {
	if c.readTCPInfo().State != unix.BPF_TCP_CLOSE {
		// Both calls fail only for a closed socket.
		_ = c.controlSocket(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return byteCount
}

func (c *Connection) closeSocket() error {
	defer c.listener.removeConnection(c)
	return c.Conn.Close()
}
