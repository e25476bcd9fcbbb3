package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
)

func TestPartitionFenceAdmitsOnlyItsProcess(t *testing.T) {
	const first, second, other = 1, 2, 3
	fence := PartitionFence{}.Extend(first, 100).Extend(first, 200).Extend(first, 150)
	require.True(t, fence.Admits(first, 50), "a renewal keeps the owner's key locks")
	require.False(t, fence.Admits(other, 200))
	require.True(t, fence.Admits(other, 202))

	fence = fence.Extend(second, 300)
	require.False(t, fence.Admits(first, 50))
	require.False(t, fence.Admits(second, 200), "the previous process may have used the token")
	require.True(t, fence.Admits(second, 202))
}

func TestConfirmsBase(t *testing.T) {
	newRecord := func(token, sequence uint64) revisioned.Record {
		return revisioned.Record{Revision: revisioned.Revision{Token: token, Sequence: sequence}}
	}
	base, speculative := newRecord(20, 1), newRecord(40, 0)
	for _, test := range []struct {
		name       string
		records    []revisioned.Record
		purgeFloor uint64
		expected   bool
	}{
		{name: "same base", records: []revisioned.Record{base, speculative}, expected: true},
		{name: "disk missed the base", records: []revisioned.Record{newRecord(10, 1), speculative}, expected: true},
		{name: "holder missed a write", records: []revisioned.Record{base, newRecord(20, 2), speculative}},
		{name: "superseded", records: []revisioned.Record{newRecord(50, 1)}},
		{name: "purged since", records: []revisioned.Record{speculative}, purgeFloor: 31},
	} {
		actual := ConfirmsBase(test.records, speculative.Revision, CachedRevision{Revision: base.Revision}, test.purgeFloor)
		require.Equal(t, test.expected, actual, test.name)
	}
}

func TestRecoverRequestList(t *testing.T) {
	speculative := revisioned.Revision{Token: 40}
	own := RequestList{FirstToken: 5, IDs: []RequestID{{Sequence: 1}, {Sequence: 3}}}
	previous := RequestList{FirstToken: 11, IDs: []RequestID{{Sequence: 1}, {Sequence: 2}}}
	require.Equal(t, RequestList{FirstToken: 11, IDs: []RequestID{{Sequence: 1}, {Sequence: 3}, {Sequence: 2}}},
		RecoverRequestList(speculative, own, &previous))
	require.Equal(t, RequestList{FirstToken: 40, IDs: own.IDs}, RecoverRequestList(speculative, own, nil))
}
