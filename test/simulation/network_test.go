package simulation

import (
	"context"
	"net"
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

type globalClockListener struct{ net.Listener }

func (l globalClockListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return globalClockConn{conn}, err
}

// newDialer returns a dial function that fails once p has crashed.
func (c *cluster) newDialer(p *process) func(context.Context, string) (net.Conn, error) {
	dial := c.network.Dialer(p.host.address)
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if p.lifetime.Err() != nil {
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
