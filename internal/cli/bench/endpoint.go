package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// deadlineRenewalBytes is the progress after which an attempt's timeout
// restarts, so that one timeout suits objects of any size.
const deadlineRenewalBytes = 4 << 20

// dialFunc opens a connection that implements syscall.Conn.
type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// endpoint is one S3 server and its idle connections. http.Transport would add
// two goroutines per connection and four context switches per request.
type endpoint struct {
	url     string
	host    string
	address string
	dial    dialFunc
	tls     *tls.Config // nil for HTTP

	responseCount atomic.Uint64
	ejectionTime  atomic.Pointer[time.Time] // nil unless ejected
	isOverloaded  atomic.Bool

	maxIdleCount int
	mutex        sync.Mutex
	idle         []*connection
}

func newEndpoint(rawURL string, dial dialFunc, tlsConfig *tls.Config, maxIdleCount int) (*endpoint, error) {
	rawURL = strings.TrimSuffix(rawURL, "/")
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || rawURL != "http://"+parsed.Host && rawURL != "https://"+parsed.Host {
		return nil, fmt.Errorf("endpoint %q: expected http://HOST[:PORT] or https://HOST[:PORT]", rawURL)
	}
	e := &endpoint{
		url: rawURL, host: parsed.Host, dial: dial, maxIdleCount: maxIdleCount,
		address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)),
	}
	if parsed.Scheme == "https" {
		e.tls = cmp.Or(tlsConfig, &tls.Config{}).Clone()
		e.tls.ServerName = parsed.Hostname()
	}
	return e, nil
}

func (e *endpoint) isEjected() bool {
	return e.ejectionTime.Load() != nil
}

func (e *endpoint) isAvoided() bool { return e.isEjected() || e.isOverloaded.Load() }

// wasPausedDuring reports whether e was ejected in the first half of an attempt
// that has just ended, and has failed every health check since.
func (e *endpoint) wasPausedDuring(attemptStart time.Time) bool {
	ejectionTime := e.ejectionTime.Load()
	return ejectionTime != nil && ejectionTime.After(attemptStart) && ejectionTime.Sub(attemptStart) < time.Since(*ejectionTime)
}

// acquireConnection returns an idle or new connection that expires after timeout.
func (e *endpoint) acquireConnection(timeout time.Duration) (*connection, error) {
	deadline := time.Now().Add(timeout)
	c := e.takeIdleConnection()
	for c != nil && time.Now().After(c.trustedUntil) && c.isClosedByServer() {
		c.socket.Close()
		c = e.takeIdleConnection()
	}
	if c == nil {
		var err error
		if c, err = e.dialConnection(deadline); err != nil {
			return nil, err
		}
	}
	c.timeout = timeout
	c.setDeadline(deadline)
	return c, nil
}

func (e *endpoint) dialConnection(deadline time.Time) (*connection, error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	socket, err := e.dial(ctx, "tcp", e.address)
	if err != nil {
		return nil, err
	}
	c := &connection{socket: socket}
	c.rawSocket, err = socket.(syscall.Conn).SyscallConn()
	if err == nil && e.tls != nil {
		tlsSocket := tls.Client(socket, e.tls)
		c.socket = tlsSocket
		c.setDeadline(deadline)
		err = tlsSocket.Handshake()
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return c, nil
}

func (e *endpoint) takeIdleConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 {
		return nil
	}
	c := e.idle[len(e.idle)-1]
	e.idle = e.idle[:len(e.idle)-1]
	return c
}

func (e *endpoint) releaseConnection(c *connection, isReusable bool) {
	e.mutex.Lock()
	isReusable = isReusable && len(e.idle) < e.maxIdleCount
	if isReusable {
		e.idle = append(e.idle, c)
	}
	e.mutex.Unlock()
	if !isReusable {
		c.socket.Close()
	}
}

func (e *endpoint) closeIdleConnections() {
	e.mutex.Lock()
	idle := e.idle
	e.idle = nil
	e.mutex.Unlock()
	for _, c := range idle {
		c.socket.Close()
	}
}

// connection is a socket whose deadline is renewed by progress.
type connection struct {
	socket        net.Conn
	rawSocket     syscall.RawConn
	timeout       time.Duration
	progressBytes int64
	// After trustedUntil, reuse costs a system call to check the socket.
	trustedUntil time.Time
}

// isClosedByServer reports whether the idle socket has reached EOF or has
// unsolicited data, such as a TLS close notification.
func (c *connection) isClosedByServer() bool {
	var peekErr error
	err := c.rawSocket.Control(func(descriptor uintptr) {
		_, _, peekErr = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return err != nil || !errors.Is(peekErr, syscall.EAGAIN)
}

func (c *connection) setDeadline(deadline time.Time) {
	c.progressBytes = 0
	_ = c.socket.SetDeadline(deadline) // The next read or write reports a closed socket.
}

func (c *connection) addProgress(byteCount int64) {
	c.progressBytes += byteCount
	if c.progressBytes >= deadlineRenewalBytes {
		c.setDeadline(time.Now().Add(c.timeout))
	}
}

func (c *connection) Read(b []byte) (int, error) {
	count, err := c.socket.Read(b)
	c.addProgress(int64(count))
	return count, err
}

// writeAndAwaitReply calls write and waits until the socket is readable, without
// the read that would fail with EAGAIN. RawConn.Read discards earlier readiness
// events, so write must run inside it.
func (c *connection) writeAndAwaitReply(write func() error) error {
	var writeErr error
	isWritten := false
	waitErr := c.rawSocket.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		writeErr, isWritten = write(), true
		return writeErr != nil
	})
	return cmp.Or(writeErr, waitErr)
}

// writeSlices modifies data.
func (c *connection) writeSlices(data [][]byte) error {
	for batch := range slices.Chunk(data, deadlineRenewalBytes/segmentSize) {
		buffers := net.Buffers(batch)
		count, err := buffers.WriteTo(c.socket)
		if err != nil {
			return err
		}
		c.addProgress(count)
	}
	return nil
}
