package client

import (
	"bufio"
	"fmt"
	"io"
	"slices"
)

// bodySource reads a body one byte ahead, so that the last stripe is known to be
// the last, and an error that the body reports at its end precedes the commit.
type bodySource struct {
	reader       *bufio.Reader
	expectedSize int64 // negative if unknown
	readSize     int64
	atEnd        bool
	// unreadBytes precede the rest of reader.
	unreadBytes    []byte
	hasReaderEnded bool
	// pendingRead, unless it is nil, waits for a fill on another goroutine, which owns the other fields until then.
	pendingRead func() error
}

// finishRead waits for pendingRead, and returns its error.
func (b *bodySource) finishRead() error {
	wait := b.pendingRead
	if wait == nil {
		return nil
	}
	b.pendingRead = nil
	return wait()
}

func newBodySource(body io.Reader, size int64) (*bodySource, error) {
	// bufio raises the size to its minimum, and passes larger reads through without a copy.
	source := &bodySource{reader: bufio.NewReaderSize(body, 1), expectedSize: size}
	_, err := source.fill(nil)
	return source, err
}

// getReceivedSize returns the number of bytes that have been read from the client.
func (b *bodySource) getReceivedSize() int64 { return b.readSize + int64(len(b.unreadBytes)) }

// limitSize returns size, or the size of the rest of the body if that is known and smaller.
func (b *bodySource) limitSize(size int) int {
	if b.expectedSize < 0 {
		return size
	}
	return int(min(int64(size), b.expectedSize-b.readSize))
}

// fill reads until output is full or the body ends. Unlike io.ReadFull, it
// distinguishes the body's own io.ErrUnexpectedEOF from its end.
func (b *bodySource) fill(output []byte) (size int, err error) {
	size = copy(output, b.unreadBytes)
	b.unreadBytes = b.unreadBytes[size:]
	if len(b.unreadBytes) == 0 {
		b.unreadBytes = nil // frees the copy
	}
	if b.hasReaderEnded {
		err = io.EOF
	}
	for size < len(output) && err == nil {
		var readSize int
		readSize, err = b.reader.Read(output[size:])
		size += readSize
	}
	if err == nil {
		_, err = b.reader.Peek(1)
	}
	b.readSize += int64(size)
	b.hasReaderEnded = err == io.EOF // An error that wraps io.EOF is a failure.
	b.atEnd = b.hasReaderEnded && b.unreadBytes == nil
	switch {
	case err != nil && !b.hasReaderEnded:
		return 0, fmt.Errorf("read body at offset=%d: %w", b.readSize, err)
	case b.atEnd && b.readSize < b.expectedSize:
		return 0, fmt.Errorf("body has size=%d, expected %d: %w", b.readSize, b.expectedSize, io.ErrUnexpectedEOF)
	case !b.atEnd && b.readSize == b.expectedSize:
		return 0, fmt.Errorf("body exceeds its declared size=%d", b.expectedSize)
	}
	return size, nil
}

// unread makes fill return a copy of data, which are the bytes that it returned last, again. The copy is
// not charged to uploadMemory: an upload that held some of that while it waits for more could deadlock.
func (b *bodySource) unread(data []byte) {
	b.unreadBytes = slices.Concat(data, b.unreadBytes)
	b.readSize -= int64(len(data))
	b.atEnd = b.atEnd && len(data) == 0
}
