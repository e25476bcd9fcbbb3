// Package rawsocket reads and writes non-blocking sockets without the Go scheduler's system call
// hooks. Such a call cannot block in the kernel, and the hooks would wake other threads.
package rawsocket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Reader is an io.Reader for one goroutine at a time. It waits in the network poller.
type Reader struct{ operation }

// NewReader returns a Reader that follows the read deadline of conn.
func NewReader(conn syscall.RawConn) *Reader {
	r := &Reader{operation{conn: conn}}
	r.attempt = func(descriptor uintptr) (isDone bool) {
		r.call(unix.SYS_RECVMSG, descriptor, 0)
		return r.errno != unix.EAGAIN
	}
	return r
}

func (r *Reader) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	r.setBuffer(data)
	size, err := r.finish("read", r.conn.Read(r.attempt))
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

// Writer is for one goroutine at a time. It never waits.
type Writer struct{ operation }

// NewWriter returns a Writer that fails after the write deadline of conn.
func NewWriter(conn syscall.RawConn) *Writer {
	w := &Writer{operation{conn: conn}}
	w.attempt = func(descriptor uintptr) (isDone bool) {
		w.call(unix.SYS_SENDMSG, descriptor, unix.MSG_NOSIGNAL)
		return true
	}
	return w
}

// TryWrite writes as much of data as the socket accepts. If that is nothing, the error is EAGAIN.
func (w *Writer) TryWrite(data []byte) (int, error) {
	w.setBuffer(data)
	return w.finish("write", w.conn.Write(w.attempt))
}

// operation is recvmsg(2) or sendmsg(2), which skip the file layer of read(2) and writev(2).
type operation struct {
	conn    syscall.RawConn
	attempt func(descriptor uintptr) (isDone bool) // created once, to avoid an allocation per call

	message unix.Msghdr
	buffer  unix.Iovec
	size    uintptr
	errno   syscall.Errno
}

func (o *operation) setBuffer(data []byte) {
	o.buffer.Base = unsafe.SliceData(data)
	o.buffer.SetLen(len(data))
	o.message.Iov = &o.buffer
	o.message.SetIovlen(1)
}

func (o *operation) call(trap, descriptor, flags uintptr) {
	for {
		o.size, _, o.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&o.message)), flags)
		if o.errno != unix.EINTR {
			return
		}
	}
}

// finish releases the buffer. Its errors have the form of net.Conn's, by which net/http classifies them.
func (o *operation) finish(name string, pollErr error) (int, error) {
	o.buffer = unix.Iovec{}
	if pollErr != nil {
		return 0, &net.OpError{Op: name, Net: "tcp", Err: cmp.Or(errors.Unwrap(pollErr), pollErr)}
	}
	if o.errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Err: o.errno}
	}
	return int(o.size), nil
}
