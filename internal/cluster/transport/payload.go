package transport

import (
	"bytes"

	"skerry/internal/base/buffer"
)

// minPooledCopy is the size below which an exact allocation is used for a copy,
// because callers rarely recycle small slices.
const minPooledCopy = 1 << 10

// Payload is the body of a request or reply. It is borrowed: Bytes and Keep are
// valid only until the handler or callback returns.
type Payload struct {
	Bytes []byte
	// kept is nil unless Bytes is a whole pooled buffer that Keep may take over.
	kept *bool
}

// Keep returns the payload as a slice that the caller owns and may pass to
// buffer.Put. It does not copy a message that has a buffer of its own.
func (p Payload) Keep() []byte {
	if p.kept != nil && !*p.kept {
		*p.kept = true
		return p.Bytes
	}
	if len(p.Bytes) < minPooledCopy {
		return bytes.Clone(p.Bytes)
	}
	return joinParts([][]byte{p.Bytes})
}

func sumLengths(parts [][]byte) int {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func appendParts(b []byte, parts [][]byte) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// joinParts concatenates parts in a pooled buffer.
func joinParts(parts [][]byte) []byte {
	return appendParts(buffer.Get(sumLengths(parts))[:0], parts)
}
