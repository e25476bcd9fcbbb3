package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/format/rpc"
)

const (
	headerSize      = 24
	maxFramePayload = 64 << 10

	// flagHasOwner marks a header that is followed by an owner of ownerSize bytes.
	flagHasOwner = 1
	ownerSize    = 4
)

var errProtocol = errors.New("protocol violation")

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindNotification
	kindReply
	kindError
	kindContinuation
	kindCancel
	kindPing
	kindPong
	kindCreditRequest
	kindCredit
	kindClock
)

// header precedes every frame.
type header struct {
	kind   frameKind
	class  Class
	method rpc.Method
	// length is the number of payload bytes in this frame.
	length int
	// size is the number of payload bytes in the whole message.
	size int
	// argument is a request's timeout in milliseconds, or a credit's byte count.
	argument uint32
	// id is a call ID, or the timestamp of a ping or credit request.
	id uint64
	// owner is that of a request. fair.System is not encoded.
	owner fair.Owner
}

func (h header) getEncodedSize() int {
	if h.owner == fair.System {
		return headerSize
	}
	return headerSize + ownerSize
}

func appendHeader(b []byte, h header) []byte {
	var flags byte
	if h.owner != fair.System {
		flags = flagHasOwner
	}
	b = append(b, byte(h.kind), byte(h.class), byte(h.method), flags)
	b = binary.LittleEndian.AppendUint32(b, uint32(h.length))
	b = binary.LittleEndian.AppendUint32(b, uint32(h.size))
	b = binary.LittleEndian.AppendUint32(b, h.argument)
	b = binary.LittleEndian.AppendUint64(b, h.id)
	if flags == flagHasOwner {
		b = binary.LittleEndian.AppendUint32(b, uint32(h.owner))
	}
	return b
}

// parseHeader decodes and validates the first headerSize bytes of b.
func parseHeader(b []byte) (header, error) {
	length, size := binary.LittleEndian.Uint32(b[4:]), binary.LittleEndian.Uint32(b[8:])
	h := header{
		kind:     frameKind(b[0]),
		class:    Class(b[1]),
		method:   rpc.Method(b[2]),
		length:   int(length),
		size:     int(size),
		argument: binary.LittleEndian.Uint32(b[12:]),
		id:       binary.LittleEndian.Uint64(b[16:]),
	}
	validType := h.kind >= kindRequest && h.kind <= kindClock && h.class < ClassCount && b[3] <= flagHasOwner
	mayHavePayload := h.kind <= kindContinuation || h.kind == kindClock && length == size
	validSize := length <= min(size, maxFramePayload) && size <= MaxMessageSize && (mayHavePayload || size == 0)
	// A notification with an ID would be answered as the call that has this ID.
	invalidID := h.kind == kindNotification && h.id != 0 || h.kind == kindRequest && h.id == 0
	if !validType || !validSize || invalidID {
		return header{}, fmt.Errorf("%w: invalid frame header %x", errProtocol, b[:headerSize])
	}
	return h, nil
}

// inboundMessage is a decoded message, complete or under reassembly.
type inboundMessage struct {
	header header
	body   []byte
}

// ownsBuffer reports whether body is from buffer.Get. Otherwise it aliases the
// decoder's buffer until the next call of readMessage.
func (m *inboundMessage) ownsBuffer() bool { return m.header.length < m.header.size }

// frameDecoder reassembles messages from a stream of frames. Each class has at
// most one multi-frame message in progress, which bounds the decoder's memory.
type frameDecoder struct {
	source     io.Reader
	buffered   *bufio.Reader
	partial    [ClassCount]inboundMessage
	byteCounts *[ClassCount]atomic.Uint64
}

// newFrameDecoder returns a decoder that adds the size of each frame to byteCounts.
func newFrameDecoder(source io.Reader, byteCounts *[ClassCount]atomic.Uint64) *frameDecoder {
	return &frameDecoder{source: source, buffered: bufio.NewReaderSize(source, maxFramePayload), byteCounts: byteCounts}
}

// readMessage returns the next complete message.
func (d *frameDecoder) readMessage() (inboundMessage, error) {
	for {
		h, err := d.readHeader()
		if err != nil {
			return inboundMessage{}, err
		}
		d.byteCounts[h.class].Add(uint64(h.getEncodedSize() + h.length))
		if h.kind != kindContinuation && h.length == h.size {
			body, err := d.borrowBytes(h.length)
			return inboundMessage{h, body}, err
		}
		if err := d.readFragment(h); err != nil {
			return inboundMessage{}, err
		}
		if message := d.partial[h.class]; len(message.body) == message.header.size {
			d.partial[h.class] = inboundMessage{}
			return message, nil
		}
	}
}

func (d *frameDecoder) readHeader() (header, error) {
	encoded, err := d.borrowBytes(headerSize)
	if err != nil {
		return header{}, err
	}
	h, err := parseHeader(encoded)
	if err != nil || encoded[3] != flagHasOwner {
		return h, err
	}
	encoded, err = d.borrowBytes(ownerSize)
	if err != nil {
		return header{}, err
	}
	h.owner = fair.Owner(binary.LittleEndian.Uint32(encoded))
	return h, nil
}

func (d *frameDecoder) borrowBytes(size int) ([]byte, error) {
	b, err := d.buffered.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = d.buffered.Discard(size)
	return b[:size:size], err
}

// readFragment appends the payload that follows h to the partial message of its class.
func (d *frameDecoder) readFragment(h header) error {
	message := &d.partial[h.class]
	if h.kind != kindContinuation {
		// The sender abandoned any message that is still incomplete.
		buffer.Put(message.body)
		*message = inboundMessage{h, buffer.Get(h.size)[:0]}
	}
	offset := len(message.body)
	if message.body == nil || h.id != message.header.id || offset+h.length > message.header.size {
		return fmt.Errorf("%w: unexpected continuation: class=%v, id=%d, length=%d", errProtocol, h.class, h.id, h.length)
	}
	message.body = message.body[:offset+h.length]

	// Bytes that are not buffered yet bypass the buffer, which saves a copy.
	prefix, err := d.borrowBytes(min(h.length, d.buffered.Buffered()))
	if err != nil {
		return err
	}
	offset += copy(message.body[offset:], prefix)
	_, err = io.ReadFull(d.source, message.body[offset:])
	return err
}
