package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

func FuzzPollReply(f *testing.F) {
	encode := func(reply pollReply) []byte { return reply.append([]byte{byte(message.SourceVoting)}) }
	requireRoundTrip := func(t testing.TB, expected pollReply) {
		actual, err := decodePollReply(encode(expected))
		require.NoError(t, err)
		require.True(t, proto.Equal(expected.report, actual.report), "report=%v, expected %v", actual.report, expected.report)
		actual.report = expected.report
		require.Equal(t, expected, actual)
	}
	example := pollReply{tokenCeiling: 8, next: cursor{Cursor: disk.Cursor{Run: 1, Position: 2}, acknowledged: "spans"}, hasMore: true, changes: []revisioned.Change{{Key: "key"}}}
	requireRoundTrip(f, example)
	f.Add(encode(example))
	f.Fuzz(func(t *testing.T, input []byte) {
		if reply, err := decodePollReply(input); err == nil {
			requireRoundTrip(t, reply)
		}
	})
}
