package record

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

const fuzzSetCount = 4

func newExampleSnapshot() *snapshot {
	return &snapshot{
		Value:  Value{Version: disk.Version{Token: 8, Sequence: 1}, ModTime: time.UnixMilli(5), ETag: "etag", Meta: []byte("meta"), DataSize: 4},
		exists: true, requests: requestList{firstToken: 2, ids: []requestID{{origin: 3, sequence: 4}}},
	}
}

func FuzzDecodeRequest(f *testing.F) {
	for kind := range rewriteOperation + 1 {
		example := request{kind: kind, key: Key{fuzzSetCount - 1, "name"}, ticket: ticket{8, time.Second, 1}}
		example.write = &Write{ETag: "etag", Meta: []byte("meta"), Data: []byte("data"), Condition: Condition{IfMatch: "*"}}
		head, data := example.encode(nil)
		f.Add(append(head, data...))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeRequest(payload, fuzzSetCount)
		// The holder indexes its sets before it checks the error.
		require.Less(t, uint(decoded.key.Set), uint(fuzzSetCount))
		if err != nil {
			return
		}
		head, data := decoded.encode(nil)
		actual, err := decodeRequest(append(head, data...), fuzzSetCount)
		require.NoError(t, err)
		require.Equal(t, decoded, actual)
	})
}

func FuzzDecodeReply(f *testing.F) {
	for _, err := range replyErrors {
		f.Add(appendReplyHead(nil, reply{err: err, ticket: ticket{8, time.Second, 1}}))
	}
	value := newExampleSnapshot()
	stored := value.encodeRecord("name", 2)
	f.Add(append(append(replica.AppendVersion(appendReplyHead(nil, reply{}), stored.Version), byte(stored.Flags)), value.encodedValue...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded := decodeReply(payload)
		require.LessOrEqual(t, uint(decoded.value.DataSize), uint(MaxDataSize))
		head := appendReplyHead(nil, decoded)
		actual := decodeReply(head)
		require.Equal(t, decoded.ticket, actual.ticket)
		require.Equal(t, decoded.mayBeApplied, actual.mayBeApplied)
		for _, known := range replyErrors {
			require.Equal(t, errors.Is(decoded.err, known), errors.Is(actual.err, known), "error=%v", known)
		}
		truncated := decodeReply(head[:len(head)-1])
		require.ErrorIs(t, truncated.err, ErrUnavailable)
		require.True(t, truncated.mayBeApplied, "a malformed reply must not allow a second attempt")
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(newExampleSnapshot().encodeRecord("name", 2).Header)
	f.Fuzz(func(t *testing.T, header []byte) {
		decoded, err := decodeSnapshot(disk.Record{Header: header})
		if err != nil {
			return
		}
		decoded.ModTime = time.UnixMilli(max(decoded.ModTime.UnixMilli(), 0)) // the range of the encoding
		actual, err := decodeSnapshot(decoded.encodeRecord("name", 2))
		require.NoError(t, err)
		require.Equal(t, decoded, actual)
	})
}
