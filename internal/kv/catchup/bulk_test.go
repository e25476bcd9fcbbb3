package catchup_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/voter"
	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/testvoter"
)

const copiedKey = "Key"

var markedRecord = revisioned.Record{Revision: revisioned.Revision{Token: 8, Sequence: 1}, Flags: revisioned.Marked}

func runFollower(t *testing.T, test func(*testing.T, *catchup.Follower, voter.Options)) {
	testvoter.Run(t, func(t *testing.T, options voter.Options) {
		v := testvoter.OpenJoined(t, options)
		source := catchup.NewSource(v, options.Writes.(*catchup.MissedWrites), options.Layout, options.Workers)
		copier := catchup.NewCopier(v, options.Queue, options.Codec, pace.New(), catchup.Limits{})
		test(t, catchup.NewFollower(copier, source, nil, options.Workers, slog.New(slog.DiscardHandler)), options)
	})
}

func requireRevisionCount(t *testing.T, options voter.Options, expected int) {
	records, err := options.Store.Get(copiedKey)
	require.NoError(t, err)
	require.Len(t, records, expected)
}

func TestLogPageHoldsOnlyMarkedRevisions(t *testing.T) {
	runFollower(t, func(t *testing.T, f *catchup.Follower, options voter.Options) {
		require.Error(t, f.CopyLogPage(t.Context(), copiedKey, revisioned.Record{Revision: markedRecord.Revision}, 0))
		requireRevisionCount(t, options, 0)
	})
}

// The purge may have removed a later tombstone of the key.
func TestBulkCopyPrecedingAPurgeIsRefused(t *testing.T) {
	runFollower(t, func(t *testing.T, f *catchup.Follower, options voter.Options) {
		options.Set.View.Merge(diskset.SetState{PurgeFloor: 10})
		require.ErrorIs(t, f.CopyLogPage(t.Context(), copiedKey, markedRecord, 9), errcode.Purged)
		requireRevisionCount(t, options, 0)
		require.NoError(t, f.CopyLogPage(t.Context(), copiedKey, markedRecord, 10))
		requireRevisionCount(t, options, 1)
	})
}

func TestBulkCopyIsReportedAsAGap(t *testing.T) {
	runFollower(t, func(t *testing.T, f *catchup.Follower, options voter.Options) {
		missed, start := options.Writes.(*catchup.MissedWrites), options.Store.Head()
		require.NoError(t, f.CopyLogPage(t.Context(), copiedKey, markedRecord, 0))
		next, changeCount, isGap, err := missed.PollMissedChanges(t.Context(), start)
		require.NoError(t, err)
		require.Zero(t, changeCount, "a peer must not look up the copies")
		require.True(t, isGap)

		_, _, isGap, err = missed.PollMissedChanges(t.Context(), next)
		require.NoError(t, err)
		require.False(t, isGap)
	})
}
