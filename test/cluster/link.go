package cluster

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// LinkOptions configures StartLink.
type LinkOptions struct {
	// HidesDisconnect keeps the connection to the target open after the client has closed its own, like a proxy.
	HidesDisconnect bool
	// PassedSize is the number of bytes that each connection still delivers after Cut.
	PassedSize int
}

// Link is a network path from clients to a server or a proxy. During an outage it keeps what the clients
// send, and delivers that afterwards, even if they have disconnected. TCP's retransmissions do the same.
type Link struct {
	// Endpoint is the URL that clients use in place of the target's.
	Endpoint string

	options       LinkOptions
	targetAddress string
	outage        atomic.Pointer[outage] // the latest, or nil
	relays        sync.WaitGroup
}

type outage struct{ ended <-chan struct{} }

// StartLink relays connections to the URL target until the test ends.
func StartLink(t testing.TB, target string, options LinkOptions) *Link {
	t.Helper()
	parsed, err := url.Parse(target)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", formatAddress(0))
	require.NoError(t, err)
	l := &Link{Endpoint: parsed.Scheme + "://" + listener.Addr().String(), options: options, targetAddress: parsed.Host}
	l.relays.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			l.relays.Go(func() { l.relayConnection(t.Context(), client) })
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		l.relays.Wait()
	})
	return l
}

// Cut starts an outage, which lasts until restore is called.
func (l *Link) Cut() (restore func()) {
	ended := make(chan struct{})
	l.outage.Store(&outage{ended: ended})
	return func() { close(ended) }
}

// relayConnection returns when the target has closed its connection, or ctx ends.
func (l *Link) relayConnection(ctx context.Context, client net.Conn) {
	ctx, closeConnections := context.WithCancel(ctx)
	defer closeConnections()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	// A server closes a connection that stays silent, so the target is dialed when the first byte gets through.
	requests := bufio.NewReader(&linkReader{link: l, client: bufio.NewReader(client), closed: ctx.Done()})
	if _, err := requests.Peek(1); err != nil {
		return
	}
	target, err := net.Dial("tcp", l.targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	// An error of either copy means that one side has disconnected.
	l.relays.Go(func() {
		_, _ = io.Copy(target, requests)
		if !l.options.HidesDisconnect {
			_ = target.(*net.TCPConn).CloseWrite()
		}
	})
	_, _ = io.Copy(client, target)
}

// linkReader yields the bytes of one client at the times at which the link delivers them.
type linkReader struct {
	link   *Link
	client *bufio.Reader
	closed <-chan struct{}
	// passableSize is the number of bytes that still get through during outage.
	outage       *outage
	passableSize int
}

func (r *linkReader) Read(data []byte) (int, error) {
	_, _ = r.client.Peek(1) // An outage also delays the end of the stream, which the next read reports again.
	if latest := r.link.outage.Load(); latest != r.outage {
		r.outage = latest
		r.passableSize = r.link.options.PassedSize
	}
	if r.passableSize > 0 {
		size, err := r.client.Read(data[:min(len(data), r.passableSize)])
		r.passableSize -= size
		return size, err
	}
	if r.outage != nil {
		select {
		case <-r.outage.ended:
		case <-r.closed:
		}
	}
	return r.client.Read(data)
}
