package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"skerry/internal/base/buffer"
	"skerry/internal/base/rawsocket"
)

const (
	socketReadSize = 128 << 10
	// maxUnsentBytes is TCP_NOTSENT_LOWAT: frames keep their priority only while
	// they are outside the kernel.
	maxUnsentBytes = 64 << 10
	// minRetransmissionTimeout replaces TCP's 200 ms, for which one lost packet
	// can block all classes and make the peer appear stalled.
	minRetransmissionTimeout = 20 * time.Millisecond
)

// socket buffers ciphertext beneath crypto/tls, which would otherwise make one
// system call per record. It passes I/O through until startBuffering.
type socket struct {
	net.Conn
	reader io.Reader
	// raw and writer are nil unless Conn is a TCP connection.
	raw    syscall.RawConn
	writer *rawsocket.Writer
	// received is set by every read and cleared by the health monitor.
	received atomic.Bool

	// These belong to the read loop.
	sender      *sender
	inputBuffer []byte
	input       []byte // unread part of inputBuffer

	// outputMutex guards output, because crypto/tls writes alerts from the read loop.
	outputMutex sync.Mutex
	output      []byte

	// These belong to the goroutine with the write role.
	flushing     []byte
	flushedCount int
}

func newSocket(conn net.Conn) (*socket, error) {
	s := &socket{Conn: conn, reader: conn}
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return s, nil
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		// Linux before 6.15 lacks this option, and takes the value from the route; see docs/deployment.md.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
	if err := errors.Join(err, optionErr); err != nil {
		return nil, fmt.Errorf("set TCP_NOTSENT_LOWAT=%d: %w", maxUnsentBytes, err)
	}
	s.raw = raw
	s.reader = rawsocket.NewReader(raw)
	s.writer = rawsocket.NewWriter(raw)
	return s, nil
}

// readCounters returns zeros unless Conn is an open TCP connection.
func (s *socket) readCounters() (counters tcpCounters) {
	if s.raw == nil {
		return counters
	}
	_ = s.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counters = tcpCounters{sentBytes: info.Bytes_sent, retransmittedBytes: info.Bytes_retrans}
		}
	})
	return counters
}

// startBuffering enables buffering. From then on, sender is corked except while
// the read loop reads from the connection.
func (s *socket) startBuffering(sender *sender) {
	s.sender = sender
	s.inputBuffer = make([]byte, socketReadSize)
}

func (s *socket) Read(b []byte) (int, error) {
	if s.sender == nil {
		size, err := s.Conn.Read(b)
		if size > 0 {
			s.received.Store(true)
		}
		return size, err
	}
	if len(s.input) == 0 {
		s.sender.uncork()
		size, err := s.reader.Read(s.inputBuffer)
		if size == 0 {
			return 0, err
		}
		s.sender.cork()
		s.received.Store(true)
		s.input = s.inputBuffer[:size]
	}
	size := copy(b, s.input)
	s.input = s.input[size:]
	return size, nil
}

func (s *socket) Write(b []byte) (int, error) {
	if s.sender == nil {
		return s.Conn.Write(b)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if size := len(s.output) + len(b); size > cap(s.output) {
		// Two capacities serve nearly all batches and keep the pool's hit rate high.
		capacity := chunkSize
		if size > capacity {
			capacity = max(size, maxBatchSize+2*maxFramePayload)
		}
		grown := append(buffer.Get(capacity)[:0], s.output...)
		buffer.Put(s.output)
		s.output = grown
	}
	s.output = append(s.output, b...)
	return len(b), nil
}

// hasUnsent reports whether tryFlush left bytes for flush to write.
func (s *socket) hasUnsent() bool { return s.flushing != nil }

func (s *socket) takeUnsent() []byte {
	if !s.hasUnsent() {
		s.outputMutex.Lock()
		s.flushing, s.output = s.output, nil
		s.outputMutex.Unlock()
	}
	return s.flushing[s.flushedCount:]
}

func (s *socket) markSent(size int) {
	s.flushedCount += size
	if s.flushedCount == len(s.flushing) {
		buffer.Put(s.flushing)
		s.flushing, s.flushedCount = nil, 0
	}
}

// tryFlush writes buffered output without blocking and reports whether it wrote
// all of it. Otherwise flush must follow, which also reports any error.
func (s *socket) tryFlush() bool {
	unsent := s.takeUnsent()
	if s.writer != nil {
		size, _ := s.writer.TryWrite(unsent)
		s.markSent(size)
	}
	return !s.hasUnsent()
}

// flush writes buffered output, waiting for the connection if necessary.
func (s *socket) flush() error {
	unsent := s.takeUnsent()
	if len(unsent) == 0 {
		return nil
	}
	size, err := s.Conn.Write(unsent)
	s.markSent(size)
	return err
}
