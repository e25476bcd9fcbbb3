package httpserver

import (
	"time"

	"golang.org/x/sys/unix"

	"skerry/internal/base/stall"
)

// kernelTimeResolution is the longest timer tick of Linux.
const kernelTimeResolution = 10 * time.Millisecond

// recordEstablishment dates an accepted connection, which may have waited in the listen backlog.
func (c *Connection) recordEstablishment(stalls *stall.Monitor) {
	c.stalls = stalls
	now := stalls.Now()
	// Nothing has been sent yet, so the kernel counts this field from the establishment.
	c.nextRequestAfter = now - time.Duration(c.readTCPInfo().Last_data_sent)*time.Millisecond - kernelTimeResolution
}

// StartRequest returns a time before which the current request was not sent. A client
// sends the next one only after the response to this one.
func (c *Connection) StartRequest() (sentAfter time.Duration) {
	sentAfter = c.nextRequestAfter
	c.nextRequestAfter = c.stalls.Now()
	return sentAfter
}

// Stalls returns the monitor whose clock StartRequest uses.
func (c *Connection) Stalls() *stall.Monitor { return c.stalls }

// MeasureTimeSinceLastByte returns how long ago the kernel last received data from the client.
func (c *Connection) MeasureTimeSinceLastByte() time.Duration {
	return time.Duration(c.readTCPInfo().Last_data_recv) * time.Millisecond
}

// readTCPInfo returns zero values for a closed socket, whose requests are canceled, and for an in-memory connection.
func (c *Connection) readTCPInfo() (info unix.TCPInfo) {
	_ = c.controlSocket(func(descriptor uintptr) {
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}

// controlSocket calls control unless the connection is closed or is no TCP socket.
func (c *Connection) controlSocket(control func(descriptor uintptr)) error {
	if c.raw == nil {
		return nil
	}
	return c.raw.Control(control)
}
