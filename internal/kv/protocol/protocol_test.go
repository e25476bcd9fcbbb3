package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
)

var defaultGeometry = topology.Geometry{DiskCount: 16, ParityCount: 4}

// firstDisks returns the positions below count.
func firstDisks(count int) diskset.Mask { return diskset.Mask(1<<count - 1) }

func TestChooseRevision(t *testing.T) {
	marked := RevisionReport{Revision: revisioned.Revision{Token: 2}, IsMarked: true}
	unmarked := RevisionReport{Revision: revisioned.Revision{Token: 4}, IsDecodable: true}
	require.Equal(t, Choice{Action: Use, Index: NoRevision}, ChooseRevision(nil))
	require.Equal(t, Choice{Action: Use}, ChooseRevision([]RevisionReport{marked}))
	require.Equal(t, Choice{Action: Undecided}, ChooseRevision([]RevisionReport{unmarked, marked}))
	require.Panics(t, func() { ChooseRevision([]RevisionReport{marked, unmarked}) })
}

func TestRecoverRevision(t *testing.T) {
	older := RevisionReport{Revision: revisioned.Revision{Token: 2}, Disks: firstDisks(9), IsMarked: true}
	useNewest, rewriteNewest, rewriteOlder := Choice{Action: Use}, Choice{Action: Rewrite}, Choice{Action: Rewrite, Index: 1}
	for name, test := range map[string]struct {
		newest        RevisionReport // has token 10
		fencedCount   int
		scopeMinToken uint64
		expected      Choice
	}{
		"marked on one disk":            {newest: RevisionReport{Disks: 1, IsMarked: true}, fencedCount: 9, expected: useNewest},
		"decodable":                     {newest: RevisionReport{Disks: firstDisks(5), IsDecodable: true}, fencedCount: 9, expected: rewriteNewest},
		"decodable, but m+1 lack it":    {newest: RevisionReport{Disks: firstDisks(4), IsDecodable: true}, fencedCount: 9, expected: rewriteOlder},
		"m+1 fenced disks lack it":      {newest: RevisionReport{Disks: firstDisks(4)}, fencedCount: 9, expected: rewriteOlder},
		"m fenced disks lack it":        {newest: RevisionReport{Disks: firstDisks(5)}, fencedCount: 9, expected: Choice{Action: Undecided}},
		"one more grant decides":        {newest: RevisionReport{Disks: firstDisks(5)}, fencedCount: 10, expected: rewriteOlder},
		"from a deleted bucket":         {newest: RevisionReport{Disks: firstDisks(9), IsDecodable: true}, fencedCount: 9, scopeMinToken: 11, expected: rewriteOlder},
		"first token of a new bucket":   {newest: RevisionReport{Disks: firstDisks(9), IsDecodable: true}, fencedCount: 9, scopeMinToken: 10, expected: rewriteNewest},
		"deletion in an earlier bucket": {newest: RevisionReport{Disks: firstDisks(9), IsDecodable: true, IsTombstone: true}, fencedCount: 9, scopeMinToken: 11, expected: rewriteNewest},
	} {
		test.newest.Revision.Token = 10
		actual := RecoverRevision(defaultGeometry, []RevisionReport{test.newest, older}, firstDisks(test.fencedCount), test.scopeMinToken)
		require.Equal(t, test.expected, actual, name)
	}
	require.Equal(t, Choice{Action: Rewrite, Index: NoRevision}, RecoverRevision(defaultGeometry, []RevisionReport{{Disks: 1}}, firstDisks(9), 0))
	require.Panics(t, func() { RecoverRevision(defaultGeometry, nil, firstDisks(8), 0) })
}

func listSmallGeometries() (geometries []topology.Geometry) {
	for diskCount := 4; diskCount <= 8; diskCount++ {
		for parityCount := 1; 2*parityCount < diskCount; parityCount++ {
			geometries = append(geometries, topology.Geometry{DiskCount: diskCount, ParityCount: parityCount})
		}
	}
	return geometries
}

// listSubsets returns every mask of minCount to maxCount of the geometry's disks.
func listSubsets(geometry topology.Geometry, minCount, maxCount int) (subsets []diskset.Mask) {
	for mask := range firstDisks(geometry.DiskCount) + 1 {
		if mask.Count() >= minCount && mask.Count() <= maxCount {
			subsets = append(subsets, mask)
		}
	}
	return subsets
}

func TestEveryMajorityRecoversEveryCommittedRevision(t *testing.T) {
	for _, geometry := range listSmallGeometries() {
		for _, written := range listSubsets(geometry, geometry.WriteQuorum(), geometry.DiskCount) {
			for _, fenced := range listSubsets(geometry, geometry.LockQuorum(), geometry.DiskCount) {
				report := RevisionReport{Disks: written & fenced}
				require.Equal(t, Undecided, RecoverRevision(geometry, []RevisionReport{report}, fenced, 0).Action, "with corrupt shards")
				report.IsDecodable = report.Disks.Count() >= geometry.InlineDataShards()
				require.Equal(t, Choice{Action: Rewrite}, RecoverRevision(geometry, []RevisionReport{report}, fenced, 0))
			}
		}
	}
}

func TestIsCachedRevisionValid(t *testing.T) {
	revision := revisioned.Revision{Token: 4, Sequence: 2}
	writeLock := CachedRevision{Revision: revision, Token: 6, PurgeEpoch: 3}
	readLock := CachedRevision{Revision: revision, PurgeEpoch: 3}
	require.True(t, IsCachedRevisionValid(readLock, revision, 3))
	require.True(t, IsCachedRevisionValid(readLock, revisioned.Revision{}, 3), "the disk missed the revision")
	require.True(t, IsCachedRevisionValid(writeLock, revisioned.Revision{Token: 6, Sequence: 1}, 3), "the holder's own write")
	require.False(t, IsCachedRevisionValid(writeLock, revisioned.Revision{Token: 8, Sequence: 1}, 3), "a later holder's write")
	require.False(t, IsCachedRevisionValid(readLock, revisioned.Revision{Token: 4, Sequence: 3}, 3), "an earlier holder's write")
	require.False(t, IsCachedRevisionValid(readLock, revisioned.Revision{}, 5), "a tombstone may have been purged")
}

func TestTicketAuthorizesOnlyItsTokens(t *testing.T) {
	ticket := Ticket{MinToken: 4, MaxToken: 8}
	for token, expected := range map[uint64]bool{2: false, 4: true, 8: true, 10: false} {
		require.Equal(t, expected, ticket.Authorizes(token), "token=%d", token)
	}
	require.False(t, NewOpenTicket(0, 0).Authorizes(0), "a read lock")
	require.True(t, NewOpenTicket(1<<40, 0).Authorizes(1<<40+diskset.TokenStep), "the next lock")
	require.False(t, IsTicketExpired(5, 5))
	require.True(t, IsTicketExpired(5, 6))
}

func TestMayReplace(t *testing.T) {
	first, second := revisioned.Revision{Token: 2, Sequence: 1}, revisioned.Revision{Token: 2, Sequence: 2}
	present, absent := Predecessor{Revision: first, Token: 4}, Predecessor{Token: 4}
	require.True(t, MayReplace(present, first, 9))
	require.True(t, MayReplace(present, revisioned.Revision{}, 3), "the predecessor was a tombstone, which is purged")
	require.True(t, MayReplace(absent, revisioned.Revision{}, 3))
	require.False(t, MayReplace(absent, revisioned.Revision{}, 5), "a later tombstone may be purged")
	require.False(t, MayReplace(present, second, 0))
	require.False(t, MayReplace(absent, first, 0))
}

func TestResolveOutcome(t *testing.T) {
	id, other := RequestID{Origin: 1, Sequence: 1}, RequestID{Origin: 2, Sequence: 1}
	ticket, committed := Ticket{MinToken: 4, MaxToken: 8}, revisioned.Revision{Token: 10}
	for name, test := range map[string]struct {
		list     RequestList
		expected Outcome
	}{
		"listed":                    {list: RequestList{FirstToken: 6, IDs: []RequestID{other, id}}, expected: Applied},
		"absent from a whole list":  {list: RequestList{FirstToken: 4, IDs: []RequestID{other}}, expected: NotApplied},
		"list starts in the ticket": {list: RequestList{FirstToken: 5}, expected: Unknown},
		"deleted and purged since":  {list: RequestList{FirstToken: 9}, expected: Unknown},
	} {
		require.Equal(t, test.expected, ResolveOutcome(id, ticket, committed, test.list), name)
	}
	require.Panics(t, func() { ResolveOutcome(id, ticket, revisioned.Revision{Token: 8}, RequestList{}) })
}

func TestSourcesAreSufficient(t *testing.T) {
	for name, test := range map[string]struct {
		sources  Sources
		expected bool
	}{
		"8 voting peers":               {sources: Sources{Present: firstDisks(9), Voting: firstDisks(8)}, expected: true},
		"7 voting peers":               {sources: Sources{Present: firstDisks(8), Voting: firstDisks(7)}},
		"W disks after a power cut":    {sources: Sources{Present: firstDisks(12), Blank: firstDisks(4), HasRecords: true}, expected: true},
		"fewer after a power cut":      {sources: Sources{Present: firstDisks(11)}},
		"one absent disk is lost":      {sources: Sources{Present: firstDisks(11), Lost: diskset.MaskOf(15)}, expected: true},
		"a new set":                    {sources: Sources{Present: firstDisks(16), Blank: firstDisks(16)}, expected: true},
		"empty disks outnumber others": {sources: Sources{Present: firstDisks(16), Blank: firstDisks(13), HasRecords: true}},
	} {
		test.sources.Geometry = defaultGeometry
		require.Equal(t, test.expected, test.sources.IsSufficient(test.sources.Present), name)
	}
}

func TestSufficientSourcesIntersectEveryMajorityInAnIntactDisk(t *testing.T) {
	for _, geometry := range listSmallGeometries() {
		majorities := listSubsets(geometry, geometry.LockQuorum(), geometry.LockQuorum())
		for presentCount := range geometry.DiskCount + 1 {
			for votingCount := range presentCount + 1 {
				sources := Sources{Geometry: geometry, Present: firstDisks(presentCount), Voting: firstDisks(votingCount)}
				if !sources.IsSufficient(sources.Present) {
					continue
				}
				for _, rolledBack := range listSubsets(geometry, 0, geometry.ParityCount) {
					intact := sources.Present &^ (rolledBack &^ sources.Voting)
					for _, majority := range majorities {
						require.NotZero(t, intact&majority)
					}
				}
			}
		}
	}
}

func TestPurgeRules(t *testing.T) {
	older := revisioned.Record{Revision: revisioned.Revision{Token: 2}, Flags: revisioned.Marked}
	tombstone := revisioned.Record{Revision: revisioned.Revision{Token: 4}, Flags: revisioned.Tombstone | revisioned.Marked}
	unmarked := revisioned.Record{Revision: tombstone.Revision, Flags: revisioned.Tombstone}
	newer := revisioned.Record{Revision: revisioned.Revision{Token: 6}}
	for name, test := range map[string]struct {
		records                  []revisioned.Record
		isPurgeable, isConfirmed bool
	}{
		"committed tombstone": {records: []revisioned.Record{tombstone}, isPurgeable: true, isConfirmed: true},
		"being overwritten":   {records: []revisioned.Record{tombstone, newer}, isConfirmed: true},
		"not committed":       {records: []revisioned.Record{unmarked}},
		"above a live one":    {records: []revisioned.Record{older, unmarked}},
		"missed":              {records: []revisioned.Record{older}},
		"no record":           {},
	} {
		require.Equal(t, test.isPurgeable, IsPurgeable(test.records), name)
		require.Equal(t, test.isConfirmed, ConfirmsTombstone(test.records, tombstone.Revision), name)
	}
	tombstones := []revisioned.Change{{Revision: revisioned.Revision{Token: 8}}, {Revision: revisioned.Revision{Token: 4}}}
	require.EqualValues(t, 9, ChoosePurgeEpoch([]diskset.DiskEpochs{{PurgeEpoch: 3}}, tombstones))
	require.EqualValues(t, 21, ChoosePurgeEpoch([]diskset.DiskEpochs{{PurgeEpoch: 20}, {PurgeEpoch: 3}}, tombstones))
}

func TestCheckScope(t *testing.T) {
	open, closed := Scope{IsKnown: true, IsOpen: true, MinToken: 4}, Scope{IsKnown: true}
	require.NoError(t, CheckScope(defaultGeometry, open, true, 4))
	require.ErrorIs(t, CheckScope(defaultGeometry, open, true, 2), errcode.Fenced)
	require.ErrorIs(t, CheckScope(defaultGeometry, closed, true, 4), errcode.ScopeClosed)
	require.ErrorIs(t, CheckScope(defaultGeometry, closed, false, 4), errcode.ScopeClosed)
	require.ErrorIs(t, CheckScope(defaultGeometry, Scope{}, true, 4), errcode.ScopeClosed)
	require.NoError(t, CheckScope(defaultGeometry, Scope{}, false, 4))
	require.ErrorIs(t, CheckScope(topology.Geometry{DiskCount: 6, ParityCount: 2}, open, false, 4), errcode.NotVoting)
}

func TestSelectHolderSpreadsKeysAndMovesOnlyThoseOfAnAbsentServer(t *testing.T) {
	var keyCounts [16]int
	for set := range 16000 {
		keyHash := HashKey(set, "key")
		preferred := SelectHolder(keyHash, firstDisks(16))
		keyCounts[preferred]++
		require.Equal(t, preferred != 15, SelectHolder(keyHash, firstDisks(15)) == preferred)
	}
	for _, keyCount := range keyCounts {
		require.InDelta(t, 1000, keyCount, 150)
	}
}
