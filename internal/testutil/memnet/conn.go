package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// pipeCapacity stands for both socket buffers and the bytes on the link.
	pipeCapacity = 4 << 20
	// maxSegmentSize is the granularity of delivery.
	maxSegmentSize = 32 << 10
)

type segment struct {
	data    []byte
	arrival time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	route            route
	state            *routeState
	sender, receiver *hostState
	changed          *sync.Cond

	segments []segment
	size     int

	readDeadline, writeDeadline time.Time
	readerClosed, writerClosed  bool
	reset                       bool
}

func (n *Network) newPipe(r route) *pipe {
	p := &pipe{route: r, state: n.getRoute(r), sender: n.getHost(r.from), receiver: n.getHost(r.to), changed: sync.NewCond(&n.mutex)}
	n.pipes = append(n.pipes, p)
	return p
}

// waitForChange blocks until a broadcast or the earliest non-zero deadline.
func (p *pipe) waitForChange(deadlines ...time.Time) {
	for _, deadline := range deadlines {
		if !deadline.IsZero() {
			timer := time.AfterFunc(time.Until(deadline), func() { broadcastLocking(p.changed) })
			defer timer.Stop()
		}
	}
	p.changed.Wait()
}

// reserveBandwidth queues size bytes, available at start, on a link that is busy
// until *busyUntil, and returns the end of their transmission.
func reserveBandwidth(busyUntil *time.Time, start time.Time, size int, bytesPerSecond int64) time.Time {
	if bytesPerSecond == 0 {
		return start
	}
	if busyUntil.After(start) {
		start = *busyUntil
	}
	*busyUntil = start.Add(time.Duration(int64(size) * int64(time.Second) / bytesPerSecond))
	return *busyUntil
}

func (p *pipe) pushSegment(data []byte, link Link) {
	if p.state.link != nil {
		link = *p.state.link
	}
	sent := reserveBandwidth(&p.state.busyUntil, time.Now(), len(data), link.BytesPerSecond)
	sent = reserveBandwidth(&p.receiver.ingressBusyUntil, sent, len(data), p.receiver.ingressBytesPerSecond)
	arrival := sent.Add(link.Delay + time.Duration(p.state.random.Int64N(int64(link.Jitter)+1)))
	p.segments = append(p.segments, segment{bytes.Clone(data), arrival})
	p.size += len(data)
	p.changed.Broadcast()
}

// popArrived moves bytes that have arrived to b and returns their count.
func (p *pipe) popArrived(b []byte) int {
	total := 0
	for total < len(b) && len(p.segments) > 0 && hasPassed(p.segments[0].arrival) {
		head := &p.segments[0]
		size := copy(b[total:], head.data)
		total += size
		head.data = head.data[size:]
		if len(head.data) == 0 {
			head.data = nil
			p.segments = p.segments[1:]
		}
	}
	p.size -= total
	p.changed.Broadcast()
	return total
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

type conn struct {
	network       *Network
	input, output *pipe
}

func (c *conn) Read(b []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for p := c.input; ; {
		switch {
		case p.readerClosed:
			return 0, net.ErrClosed
		case hasPassed(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case p.reset && !p.receiver.paused:
			return 0, syscall.ECONNRESET
		case p.receiver.paused || p.state.blackholed || (len(p.segments) == 0 && !p.writerClosed):
			p.waitForChange(p.readDeadline)
		case len(p.segments) == 0:
			return 0, io.EOF
		case hasPassed(p.segments[0].arrival):
			return p.popArrived(b), nil
		default:
			p.waitForChange(p.readDeadline, p.segments[0].arrival)
		}
	}
}

func (c *conn) Write(b []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	written := 0
	for p := c.output; written < len(b); {
		switch {
		case p.writerClosed:
			return written, net.ErrClosed
		case hasPassed(p.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case !p.sender.paused && (p.reset || (p.readerClosed && !c.input.state.blackholed)):
			return written, syscall.ECONNRESET
		case p.sender.paused || p.size >= pipeCapacity:
			p.waitForChange(p.writeDeadline)
		default:
			size := min(len(b)-written, maxSegmentSize)
			p.pushSegment(b[written:written+size], c.network.defaultLink)
			written += size
		}
	}
	return written, nil
}

func (c *conn) Close() error { return c.applyChange(c.closeLocked) }

func (c *conn) closeLocked() {
	c.input.readerClosed, c.output.writerClosed = true, true
	if c.output.readerClosed {
		c.network.pipes = slices.DeleteFunc(c.network.pipes, func(p *pipe) bool { return p == c.input || p == c.output })
	}
	c.wakeWaiters()
}

func (c *conn) wakeWaiters() {
	c.input.changed.Broadcast()
	c.output.changed.Broadcast()
}

// applyChange runs change under the mutex and wakes the blocked operations of
// both ends. It fails if this end is closed.
func (c *conn) applyChange(change func()) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.input.readerClosed {
		return net.ErrClosed
	}
	change()
	c.wakeWaiters()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return c.applyChange(func() { c.input.readDeadline, c.output.writeDeadline = deadline, deadline })
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.applyChange(func() { c.input.readDeadline = deadline })
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.applyChange(func() { c.output.writeDeadline = deadline })
}

func (c *conn) LocalAddr() net.Addr  { return hostAddress(c.output.route.from) }
func (c *conn) RemoteAddr() net.Addr { return hostAddress(c.output.route.to) }
