package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/clock"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

func FuzzDecodeRequest(f *testing.F) {
	for kind := range Rewrite + 1 {
		example := Request{Kind: kind, Key: record.Key{Name: "name"}, Ticket: protocol.NewOpenTicket(1, 8), Predecessor: &protocol.Predecessor{Token: 2}}
		example.Write = &record.Write{ETag: "etag", Meta: []byte("meta"), Data: []byte("data"), Condition: record.Condition{IfMatch: "*"}}
		head, data := example.encode(nil, clock.PeerTime{})
		f.Add(append(head, data...))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		d := wire.NewDecoder(payload)
		decoded, expiry := readRequest(d)
		if d.Err() != nil {
			return
		}
		head, data := decoded.encode(nil, expiry)
		d = wire.NewDecoder(append(append(head, data...), "fields of a later release"...))
		actual, actualExpiry := readRequest(d)
		require.NoError(t, d.Err())
		require.Equal(t, decoded, actual)
		require.Equal(t, expiry, actualExpiry)
	})
}

func FuzzDecodeReply(f *testing.F) {
	state := &record.State{Exists: true, Value: record.Value{Revision: revisioned.Revision{Token: 8}, ModTime: time.UnixMilli(5), ETag: "etag"}}
	state.Encode("name", 2)
	for _, err := range []error{nil, record.ErrNotFound, record.ErrUnavailable, errcode.TicketExpired} {
		example := Reply{Err: err, Token: 8, HighestToken: 9, AbsenceToken: 1}
		f.Add(example.Encode(nil, state, false, nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded := decodeReply(payload)
		require.LessOrEqual(t, uint(decoded.Value.DataSize), uint(record.MaxDataSize))
		head := decoded.Encode(nil, nil, false, nil)
		actual := decodeReply(head)
		require.Equal(t, decoded.Token, actual.Token)
		require.Equal(t, decoded.Outcome, actual.Outcome)
		require.Equal(t, errcode.Classify(decoded.Err, errcode.Malformed), errcode.Classify(actual.Err, errcode.Malformed))
		truncated := decodeReply(head[:len(head)-1])
		require.ErrorIs(t, truncated.Err, record.ErrUnavailable)
		require.Equal(t, protocol.Unknown, truncated.Outcome, "a malformed reply must not allow a second attempt")
	})
}
