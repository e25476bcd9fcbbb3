package transport

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
)

func encodeFrame(h header, payload string) []byte {
	h.length = len(payload)
	return append(appendHeader(nil, h), payload...)
}

func decodeMessages(source io.Reader) (messages []inboundMessage, err error) {
	decoder := newFrameDecoder(source, new([ClassCount]atomic.Uint64))
	for {
		message, err := decoder.readMessage()
		if err != nil {
			for _, partial := range decoder.partial {
				buffer.Put(partial.body)
			}
			return messages, err
		}
		messages = append(messages, inboundMessage{message.header, bytes.Clone(message.body)})
	}
}

func TestDecoderRejectsInvalidFrames(t *testing.T) {
	first := encodeFrame(header{kind: kindRequest, size: 3, id: 1}, "ab")
	for name, stream := range map[string][]byte{
		"unknown kind":          encodeFrame(header{kind: kindClock + 1}, ""),
		"unknown class":         encodeFrame(header{kind: kindPing, class: ClassCount}, ""),
		"ping with payload":     encodeFrame(header{kind: kindPing, size: 1}, "a"),
		"length above size":     encodeFrame(header{kind: kindReply, size: 1}, "ab"),
		"oversized message":     encodeFrame(header{kind: kindReply, size: MaxMessageSize + 1}, ""),
		"oversized frame":       appendHeader(nil, header{kind: kindReply, length: maxFramePayload + 1, size: 1 << 20}),
		"orphan continuation":   encodeFrame(header{kind: kindContinuation}, ""),
		"continuation overflow": slices.Concat(first, encodeFrame(header{kind: kindContinuation, size: 3, id: 1}, "cd")),
		"continuation ID":       slices.Concat(first, encodeFrame(header{kind: kindContinuation, size: 3, id: 2}, "c")),
	} {
		_, err := decodeMessages(bytes.NewReader(stream))
		require.ErrorIs(t, err, errProtocol, name)
	}
}

func FuzzFrameDecoder(f *testing.F) {
	f.Add(slices.Concat(
		encodeFrame(header{kind: kindRequest, class: Heal, size: 4, id: 1, owner: fair.Repair}, "ab"),
		encodeFrame(header{kind: kindPing, id: 7}, ""),
		encodeFrame(header{kind: kindReply, class: Heal, size: 1, id: 2}, "x"),
		encodeFrame(header{kind: kindContinuation, class: Heal, size: 4, id: 1}, "cd"),
	))
	f.Fuzz(func(t *testing.T, stream []byte) {
		messages, _ := decodeMessages(bytes.NewReader(stream))
		for _, message := range messages {
			require.Len(t, message.body, message.header.size)
			require.NotEqual(t, kindContinuation, message.header.kind)
		}
		fromShortReads, _ := decodeMessages(iotest.OneByteReader(bytes.NewReader(stream)))
		require.Equal(t, messages, fromShortReads)
	})
}
