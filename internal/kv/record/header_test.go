package record

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

func encodeExample(scopeMinToken uint64) revisioned.Record {
	state := State{
		Value:         Value{ModTime: time.UnixMilli(5), ETag: "etag", Meta: []byte{ScopeOpen}, DataSize: 4},
		Exists:        true,
		Requests:      protocol.RequestList{FirstToken: 2, IDs: []protocol.RequestID{{Origin: 3, Sequence: 4}}},
		ScopeMinToken: scopeMinToken,
	}
	return state.Encode(recordname.FormatScope("bucket"), 2)
}

func TestHeaderKeepsItsReleasedEncoding(t *testing.T) {
	require.Equal(t, "\x81\x05\x04\x04etag\x01\x01\x02\x01\x03\x00\x00\x00\x00\x00\x00\x00\x04", string(encodeExample(0).Header))
}

func TestRewritePreservesUnknownFields(t *testing.T) {
	stored := encodeExample(7)
	stored.Header = append(stored.Header, "fields of a later release"...)
	require.Equal(t, protocol.Scope{IsKnown: true, IsOpen: true, MinToken: 7}, ParseScope(stored))
	state, err := DecodeState(stored)
	require.NoError(t, err)
	require.Equal(t, stored, state.Encode(recordname.FormatScope("bucket"), 2))
}

func FuzzDecodeState(f *testing.F) {
	f.Add(encodeExample(7).Header)
	f.Fuzz(func(t *testing.T, header []byte) {
		decoded, err := DecodeState(revisioned.Record{Header: header})
		if err != nil {
			return
		}
		decoded.ModTime = time.UnixMilli(max(decoded.ModTime.UnixMilli(), 0)) // the range of the encoding
		actual, err := DecodeState(decoded.Encode("name", 2))
		require.NoError(t, err)
		require.Equal(t, decoded, actual)
	})
}
