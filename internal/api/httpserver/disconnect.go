package httpserver

import (
	"context"

	"golang.org/x/sys/unix"
)

// disconnectContext is the context of a mutating request. A server that wakes
// from a pause finds complete requests of departed clients in its socket
// buffers, and net/http notices their disconnection only asynchronously. Err
// asks the kernel, so that such a request is never applied over its own retry.
type disconnectContext struct {
	context.Context
	connection *Connection
}

// WatchDisconnection returns a context whose Err reports a closed connection without delay.
func (c *Connection) WatchDisconnection(ctx context.Context) context.Context {
	return &disconnectContext{Context: ctx, connection: c}
}

func (c *disconnectContext) Err() error {
	if c.connection.hasPeerClosed() {
		c.connection.cancelContext()
	}
	return c.Context.Err()
}

func (c *Connection) hasPeerClosed() bool {
	// An interrupted poll has found no event: the kernel reports events before signals.
	descriptors := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err := c.controlSocket(func(descriptor uintptr) {
		descriptors[0].Fd = int32(descriptor)
		_, _ = unix.Poll(descriptors, 0)
	})
	return err != nil || descriptors[0].Revents != 0
}
