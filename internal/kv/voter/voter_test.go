package voter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/voter"
	"skerry/internal/testutil/testvoter"
)

func TestNextIncarnationKeepsMembershipAndDoesNotVote(t *testing.T) {
	testvoter.Run(t, func(t *testing.T, options voter.Options) {
		first, err := voter.Open(options)
		require.NoError(t, err)
		require.NoError(t, first.JoinSet(t.Context(), 1000))
		require.NoError(t, first.AdoptPurgeEpoch(7))
		first.StartVoting()
		first.Close()
		require.False(t, first.IsVoting())

		second, err := voter.Open(options)
		require.NoError(t, err)
		require.EqualValues(t, 1000, second.GetTokenCeiling())
		require.EqualValues(t, 7, second.GetEpochs().PurgeEpoch)
		require.False(t, second.HasJoined())
		require.False(t, second.IsVoting())
		require.NoError(t, second.CheckCurrent())
		require.ErrorIs(t, first.CheckCurrent(), voter.ErrSuperseded)
		require.ErrorIs(t, testvoter.StoreRevision(t.Context(), first, "key", 8, revisioned.Marked), errcode.NotVoting)
	})
}

func TestEachStateAdmitsItsRequests(t *testing.T) {
	testvoter.Run(t, func(t *testing.T, options voter.Options) {
		v, err := voter.Open(options)
		require.NoError(t, err)
		fromPeer, d := voter.Call{Sender: 1}, wire.NewDecoder(nil)
		require.ErrorIs(t, v.CheckRequest(fromPeer, d, false), errcode.NotVoting)

		require.NoError(t, v.JoinSet(t.Context(), 0))
		require.NoError(t, v.CheckRequest(fromPeer, d, false))
		require.ErrorIs(t, v.CheckRequest(fromPeer, d, true), errcode.NotVoting)

		v.StartVoting()
		require.NoError(t, v.CheckRequest(fromPeer, d, true))
		require.ErrorIs(t, v.CheckRequest(voter.Call{Sender: -1}, d, true), errcode.Malformed)
		d.Fail()
		require.ErrorIs(t, v.CheckRequest(fromPeer, d, true), errcode.Malformed)
	})
}

func TestDiskThatMissedAPurgeMustDiscardItsRecords(t *testing.T) {
	testvoter.Run(t, func(t *testing.T, options voter.Options) {
		v := testvoter.OpenJoined(t, options)
		require.NoError(t, testvoter.StoreRevision(t.Context(), v, "key", 8, revisioned.Marked))
		options.Set.View.Merge(diskset.SetState{PurgeFloor: 9})
		require.ErrorIs(t, v.AdoptPurgeEpoch(9), voter.ErrMissedPurge)
		require.ErrorIs(t, testvoter.StoreRevision(t.Context(), v, "key", 16, revisioned.Marked), errcode.Purged)

		require.NoError(t, v.DiscardRecords())
		require.NoError(t, v.CheckCurrent())
		records, err := options.Store.Get("key")
		require.NoError(t, err)
		require.Empty(t, records)
	})
}
