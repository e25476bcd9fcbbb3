package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"skerry/internal/base/buffer"
	"skerry/internal/base/rawsocket"
	"skerry/internal/base/stall"
)

const (
	batchBufferBytes = 128 << 10
	// maxBatchedWriteBytes admits a full TLS record. Larger writes go to writev without a copy.
	maxBatchedWriteBytes = 17 << 10
	// batchOverheadBytes is room for a response header and the framing of TLS records.
	batchOverheadBytes = 8 << 10
	// initialUnsentBytes bounds the kernel's queue for a client that does not read, which is otherwise
	// the whole send buffer of several megabytes. That costs a fast download a tenth of its rate, so a
	// connection that has taken sustainedAfterBytes gets sustainedUnsentBytes. See journal/s3-connections.md.
	initialUnsentBytes   = 256 << 10
	sustainedUnsentBytes = 1 << 20
	sustainedAfterBytes  = 8 << 20
	// writeRetryInterval is how often a blocked write tests for progress. The kernel wakes a
	// writer only when much of its queue has drained, which takes a slow client minutes.
	writeRetryInterval = 30 * time.Second
)

// Connection is a client socket below TLS. It applies downloadTimeout and
// merges the writes between beginBatch and endBatch into one system call:
// net/http splits a response at 4 KiB, and TLS writes each record separately.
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
	// hasExplicitDeadline is true while a caller's write deadline overrides downloadTimeout.
	hasExplicitDeadline atomic.Bool

	stalls           *stall.Monitor
	nextRequestAfter time.Duration // by stalls; the next request is sent after this time

	writeMutex   sync.Mutex // protects batch and writtenBytes; TLS can write alerts from the reading goroutine
	batch        []byte     // nil outside a batch
	writtenBytes int64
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

func (c *Connection) limitUnsentBytes(limit int) {
	// Both calls fail only for a closed socket, which fails its first read too.
	_ = c.controlSocket(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	})
}

// WriteResponse sends p, and the response header if w still holds it, in one system call.
func (c *Connection) WriteResponse(w http.ResponseWriter, p []byte, isTLS bool) (int, error) {
	c.beginBatch(len(p), isTLS)
	n, err := w.Write(p)
	return n, cmp.Or(err, http.NewResponseController(w).Flush(), c.endBatch())
}

// beginBatch prepares for bodySize bytes. The buffer is no larger than needed, since a blocked write keeps it.
func (c *Connection) beginBatch(bodySize int, isTLS bool) {
	if !isTLS {
		bodySize = min(bodySize, maxBatchedWriteBytes)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.batch = buffer.Get(min(bodySize+batchOverheadBytes, batchBufferBytes))[:0]
}

func (c *Connection) endBatch() (err error) {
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

func (c *Connection) Read(p []byte) (int, error) {
	if c.reader == nil {
		return c.Conn.Read(p)
	}
	return c.reader.Read(p)
}

func (c *Connection) Write(p []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(p) <= min(maxBatchedWriteBytes, cap(c.batch)-len(c.batch)) {
		c.batch = append(c.batch, p...)
		return len(p), nil
	}
	return c.writeSocket(p)
}

// writeSocket sends the batched bytes and then p. It returns the count written from p.
func (c *Connection) writeSocket(p []byte) (int, error) {
	wasSustained := c.writtenBytes >= sustainedAfterBytes
	c.writtenBytes += int64(len(c.batch) + len(p))
	if !wasSustained && c.writtenBytes >= sustainedAfterBytes {
		c.limitUnsentBytes(sustainedUnsentBytes)
	}
	batched := c.batch
	c.batch = c.batch[:0]
	acceptedCount := 0
	if c.writer != nil {
		acceptedCount, _ = c.writer.TryWrite(batched, p) // writeWithTimeout repeats a failed write
	}
	if acceptedCount == len(batched)+len(p) {
		return len(p), nil
	}
	acceptedFromBatch := min(acceptedCount, len(batched))
	laterCount, err := c.writeWithTimeout(net.Buffers{batched[acceptedFromBatch:], p[acceptedCount-acceptedFromBatch:]})
	return max(0, acceptedCount+laterCount-len(batched)), err
}

// writeWithTimeout waits until the client has accepted vector, or nothing for downloadTimeout.
func (c *Connection) writeWithTimeout(vector net.Buffers) (writtenCount int, err error) {
	vector = slices.DeleteFunc(vector, func(data []byte) bool { return len(data) == 0 })
	defer c.clearImplicitDeadline()
	// The time is counted in attempts, so that a pause of this process is not charged to the client.
	var blockedDuration time.Duration
	for {
		hasExplicitDeadline := c.hasExplicitDeadline.Load()
		if !hasExplicitDeadline {
			if err := c.Conn.SetWriteDeadline(time.Now().Add(writeRetryInterval)); err != nil {
				return writtenCount, err
			}
		}
		n, err := vector.WriteTo(c.Conn)
		writtenCount += int(n)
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

func (c *Connection) Close() error {
	defer c.listener.removeConnection(c)
	return c.Conn.Close()
}
