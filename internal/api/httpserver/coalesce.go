package httpserver

import (
	"cmp"
	"sync"

	"skerry/internal/base/buffer"
)

const (
	// maxCoalescedBodySize bounds the copy that a slow client retains. A larger body gains little.
	maxCoalescedBodySize = 64 << 10
	// typicalFramingSize fits the header and the TLS framing of a response.
	typicalFramingSize = 2 << 10
)

// coalescer joins the writes of one response. net/http writes its first 4 KiB separately, and crypto/tls
// each record of 16 KiB. Every such write costs a system call, a packet, and a wakeup of the client.
type coalescer struct {
	// mutex is needed because TLS can write alerts from the reading goroutine.
	mutex        sync.Mutex
	expectedSize int
	pending      []byte
}

// CoalesceWrites calls write, which writes and flushes a body of bodySize bytes, and joins the resulting socket writes.
// The one that reaches bodySize sends the earlier ones, so net/http and crypto/tls see the socket's waits and errors.
func (c *Connection) CoalesceWrites(bodySize int, write func() error) error {
	if bodySize > maxCoalescedBodySize {
		return write()
	}
	c.coalescer.setExpectedSize(bodySize)
	err := write()
	if hasPending := c.coalescer.setExpectedSize(0); hasPending { // net/http has discarded the body.
		_, sendErr := c.Write(nil)
		return cmp.Or(err, sendErr)
	}
	return err
}

func (c *coalescer) setExpectedSize(size int) (hasPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expectedSize = size
	return c.pending != nil
}

// join copies p if more is expected. Otherwise it returns the earlier writes followed by p in a pooled buffer, or nil if there are none.
func (c *coalescer) join(p []byte) (joined []byte, isDeferred bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending)+len(p) < c.expectedSize {
		if c.pending == nil {
			c.pending = buffer.Get(c.expectedSize + typicalFramingSize)[:0]
		}
		c.pending = append(c.pending, p...)
		return nil, true
	}
	if c.pending != nil {
		joined = append(c.pending, p...) //nolint:gocritic // the caller takes over the buffer
	}
	c.pending, c.expectedSize = nil, 0
	return joined, false
}

func (c *Connection) Write(p []byte) (int, error) {
	joined, isDeferred := c.coalescer.join(p)
	switch {
	case isDeferred:
		return len(p), nil
	case joined == nil:
		return c.writeToSocket(p)
	}
	defer buffer.Put(joined)
	writtenCount, err := c.writeToSocket(joined)
	return max(writtenCount-(len(joined)-len(p)), 0), err
}
