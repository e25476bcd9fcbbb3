package simulation

import (
	"context"
	"net"
	"sync"
	"syscall"

	"github.com/stretchr/testify/require"
)

// globalClockConn keeps the clock skew of its process out of the network's arrival times.
type globalClockConn struct{ net.Conn }

func (c globalClockConn) Read(data []byte) (size int, err error) {
	runOnGlobalClock(func() { size, err = c.Conn.Read(data) })
	return size, err
}

func (c globalClockConn) Write(data []byte) (size int, err error) {
	runOnGlobalClock(func() { size, err = c.Conn.Write(data) })
	return size, err
}

// processListener can give up its address and take it back, which Accept does not show.
type processListener struct {
	changed  *sync.Cond
	address  net.Addr
	inner    net.Listener // nil while detached
	isClosed bool
}

func newProcessListener(inner net.Listener) *processListener {
	return &processListener{changed: sync.NewCond(&sync.Mutex{}), address: inner.Addr(), inner: inner}
}

func (l *processListener) Accept() (conn net.Conn, err error) {
	// A pause must not stop a goroutine that holds the mutex, because the injector needs it.
	runOnGlobalClock(func() {
		for inner := l.waitUntilAttached(); inner != nil; inner = l.waitUntilAttached() {
			conn, err = inner.Accept()
			if err == nil {
				return
			}
		}
		err = net.ErrClosed
	})
	return globalClockConn{conn}, err
}

// waitUntilAttached returns nil if l is closed.
func (l *processListener) waitUntilAttached() net.Listener {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for l.inner == nil && !l.isClosed {
		l.changed.Wait()
	}
	return l.inner
}

// replaceInner closes the current listener. A nil replacement detaches l.
func (l *processListener) replaceInner(replacement net.Listener) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.inner != nil {
		l.inner.Close()
	}
	l.inner = replacement
	l.changed.Broadcast()
}

func (l *processListener) Close() error {
	runOnGlobalClock(func() {
		l.changed.L.Lock()
		l.isClosed = true
		l.changed.L.Unlock()
		l.replaceInner(nil)
	})
	return nil
}

func (l *processListener) Addr() net.Addr { return l.address }

func (c *cluster) openListener(h *host) net.Listener {
	listener, err := c.network.Listen(h.address)
	require.NoError(c.t, err)
	return listener
}

// newDialer returns a dial function that fails once p has crashed.
func (c *cluster) newDialer(p *process) func(context.Context, string) (net.Conn, error) {
	dial := c.network.Dialer(p.host.address)
	return func(ctx context.Context, address string) (net.Conn, error) {
		if p.dialFaultCount.Load() > 0 {
			return nil, syscall.EMFILE
		}
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if p.lifetime.Err() != nil || p.dialFaultCount.Load() > 0 {
			conn.Close()
			return nil, net.ErrClosed
		}
		return globalClockConn{conn}, nil
	}
}

// resetConnections breaks the connections of a host and ends its network pause.
func (c *cluster) resetConnections(h *host) {
	for _, peer := range c.hosts {
		c.network.ResetConnections(h.address, peer.address)
	}
	c.network.Resume(h.address)
}
