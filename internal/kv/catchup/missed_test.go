package catchup

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/testutil/teststore"
	"skerry/internal/testutil/virtualtime"
)

func TestPeerIsToldOnlyOfWritesThatItMayLack(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		set := &quorum.Set{Servers: []int{0, 1, 2, 3}}
		missed := NewMissedWrites(set, teststore.Open(t, vfs.NewMem(), format.Newest), Limits{})
		listMissedKeys := func(peer int) (keys []string) {
			changes, _, ok := missed.readMissed(peer, missed.listResetPositions(peer)[0], missed.limits.ChangePageSize)
			require.True(t, ok)
			for _, change := range changes {
				keys = append(keys, change.Key)
			}
			return keys
		}
		revision := revisioned.Revision{Token: 8, Sequence: 1}
		for _, key := range []string{"complete", "partial", "unmarked"} {
			require.NoError(t, missed.PutRecord(key, revisioned.Record{Revision: revision}, nil, 0, nil))
		}
		missed.RecordMark(message.MarkRequest{Key: "complete", Revision: revision, Acknowledged: 0b1111})
		missed.RecordMark(message.MarkRequest{Key: "partial", Revision: revision, Acknowledged: 0b0111})
		require.Empty(t, listMissedKeys(1))
		require.Equal(t, []string{"partial"}, listMissedKeys(3))

		time.Sleep(markTimeout)
		require.Equal(t, []string{"unmarked"}, listMissedKeys(1))
		require.Equal(t, []string{"partial", "unmarked"}, listMissedKeys(3))
	})
}
