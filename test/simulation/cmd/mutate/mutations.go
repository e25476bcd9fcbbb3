package main

// mutation removes one rule from a function.
type mutation struct {
	name string
	// directory is the function's package, relative to internal/.
	directory, function string
	// replacement takes the place of original, or of the function's whole body if original is empty.
	original, replacement string
	// violations is a regular expression for the kinds of violation that count as detecting the mutation.
	violations string
	// firstSeed selects the geometry, because every 20th seed is tried. 0 is the cheapest, with 4 disks.
	firstSeed int
	// schedule, if set, runs in every seed. It is for rules that hardly any other schedule depends on.
	schedule string
	// test, if set, detects the mutation instead of the simulation. It has the form DIRECTORY:NAME.
	test string
}

var mutations = []mutation{
	{
		name: "fencing", directory: "kv/lock", function: "AcceptWrite",
		original: "revision.Token < e.Token", replacement: "false", test: "kv:TestWriteOfAFormerHolderIsFenced",
	},
	{
		name: "read-validation", directory: "kv/protocol", function: "IsCachedRevisionValid",
		replacement: "return true", violations: "linearizability",
	},
	{
		name: "combining-with-later-calls", directory: "base/combine", function: "runCall",
		original: "g.endCall(key)",
		replacement: "g.mutex.Lock(); calls := g.keys[key]; followers = append(followers, calls.waiters...); " +
			"calls.waiters = nil; g.keys[key] = calls; g.mutex.Unlock(); g.endCall(key)",
		violations: "linearizability", schedule: "hotKey",
	},
	{
		name: "recovery-rewrite", directory: "kv/protocol", function: "RecoverRevision",
		original: "case report.IsDecodable:", replacement: "case report.IsDecodable: return Choice{Action: Use, Index: index}",
		violations: "linearizability",
	},
	{
		name: "fsync-before-acknowledgment", directory: "kv/catchup", function: "PutRecord",
		original: "shard, done)", replacement: "shard, func() func(error) { if done != nil { go done(nil) }; return func(error) {} }())",
		violations: "linearizability",
	},
	{
		name: "catch-up-before-voting", directory: "kv/voter", function: "getTableForAnySender",
		original: "mustVote &&", replacement: "false &&", test: "kv:TestDiskThatHasNotCaughtUpValidatesNoStaleRead",
	},
	{
		name: "spans-without-missed-writes", directory: "kv/catchup", function: "addMissed",
		original: "End: m.classifiedPosition", replacement: "End: write.position", test: "kv/catchup:TestCursorReportsEveryMissedWrite",
	},
	{
		name: "spans-end-with-their-run", directory: "kv/catchup", function: "readChangePage",
		original: "clip(after, runEnd)", replacement: "clip(after, math.MaxUint64)", test: "kv/catchup:TestSpansEndWithTheirRun",
	},
	{
		name: "restarted-disks-skip-only-stored-spans", directory: "kv/catchup", function: "readChangePage",
		original: "request.Mode == catchuppb.PollRequest_MISSED_CHANGES", replacement: "true", test: "kv/catchup:TestRestartedPeerSkipsOnlyStoredSpans",
	},
	{
		name: "digests-cover-revisions", directory: "kv/catchup", function: "computeHash",
		original: "change.Revision.Sequence", replacement: "0", test: "kv/catchup:TestComparisonListsEveryDifferingRevision",
	},
	{
		name: "digests-cover-marks", directory: "kv/catchup", function: "computeHash",
		original: "revisioned.Marked|revisioned.Tombstone", replacement: "revisioned.Tombstone", test: "kv/catchup:TestComparisonListsEveryDifferingRevision",
	},
	{
		name: "digests-cover-tombstones-and-unmarked-revisions", directory: "kv/catchup", function: "addKey",
		original:    "l.actual.digest.add(l.hasher.computeHash(change))",
		replacement: "if record.Flags&(revisioned.Marked|revisioned.Tombstone) == revisioned.Marked { l.actual.digest.add(l.hasher.computeHash(change)) }",
		test:        "kv/catchup:TestComparisonListsEveryDifferingRevision",
	},
	{
		name: "comparison-ends-with-the-shortest-reply", directory: "kv/catchup", function: "gatherDifferences",
		original: "nextKey = reply.nextKey", replacement: "_ = nextKey", test: "../test/healing:TestComparisonCopiesMoreKeysThanOneReplyHolds",
	},
	{
		name: "bulk-copy-of-marked-revisions", directory: "storage/tablestore", function: "GetMarkedRecords",
		original: "entry.Record.Flags&revisioned.Marked == 0", replacement: "entry.Record.Revision.IsZero()",
		test: "storage/tablestore:TestListInLogOrder",
	},
	{
		name: "bulk-copy-refuses-unmarked-revisions", directory: "kv/catchup", function: "decodeLogPage",
		original: "!key.Candidates[0].IsMarked()", replacement: "false", test: "kv/catchup:TestLogPageHoldsOnlyMarkedRevisions",
	},
	{
		name: "bulk-copy-under-the-purge-epoch", directory: "kv/catchup", function: "startMarkedCopies",
		original: "page.purgeEpoch", replacement: "f.set.View.State().PurgeFloor", test: "kv/catchup:TestBulkCopyPrecedingAPurgeIsRefused",
	},
	{
		name: "bulk-copy-is-a-gap", directory: "kv/catchup", function: "startMarkedCopies",
		original: "f.source.missed.beginUnreportedCopies()", replacement: "", test: "kv/catchup:TestBulkCopyIsReportedAsAGap",
	},
	{
		name: "comparison-after-bulk-copy", directory: "kv/catchup", function: "advanceComparison",
		original:    "return f.copyInLogOrder(ctx)",
		replacement: "err := f.copyInLogOrder(ctx); if !f.comparison.isInLogOrder { f.gaps, f.comparison = 0, comparison{} }; return err",
		test:        "../test/healing:TestRebuildCopiesWhatTheLogOfOnePeerLacks",
	},
	{
		name: "inline-checksum", directory: "storage/log", function: "IsShardValid",
		replacement: "return true", violations: "content",
	},
	{
		name: "migration-before-opening", directory: "storage/localdisk", function: "checkMigration",
		replacement: "return nil", test: "storage/localdisk:TestDisksStayClosedUntilAPeerShowsTheMigration",
	},
	{
		name: "migration-before-connecting", directory: "cluster/transport", function: "checkHello",
		original: "< format.OldestWritable", replacement: "< format.Oldest", test: "cluster/transport:TestPeersRefuseEachOtherUntilOneKnowsOfTheMigration",
	},
	{
		name: "sector-padding", directory: "storage/log", function: "NewPaddingEntry",
		original: "pagecache.RoundUp(shardOffset)", replacement: "shardOffset",
		test: "storage/disk:TestDestroyedSectorOfAnInterruptedWriteLosesNothingAcknowledged",
	},
	{
		name: "extent-checksum", directory: "extent", function: "computeChecksum",
		replacement: "return 0", violations: "content",
	},
	{
		name: "write-authorization", directory: "kv/protocol", function: "Authorizes",
		replacement: "return token != 0", violations: "linearizability",
	},
	{
		name: "extent-confirmation", directory: "extent/client", function: "Confirm",
		replacement: "return nil", test: "extent/client:TestConfirmDoesNotCountSupersededIncarnation",
	},
	{
		name: "incarnation-check", directory: "format/diskset", function: "IsSuperseded",
		replacement: "return false", violations: "durability|linearizability",
	},
	{
		name: "ticket-lifetime", directory: "kv/protocol", function: "IsTicketExpired",
		replacement: "return false", test: "kv:TestWriteThatReachesItsHolderAfterItsTicketExpiredUndoesNoNewerOne",
	},
	{
		name: "partition-fence", directory: "kv/protocol", function: "Admits",
		replacement: "return true", violations: "reordering|linearizability", firstSeed: 4, schedule: "isolatedSpeculation",
	},
	{
		name: "request-age", directory: "kv/client", function: "getRemainingFreshness",
		replacement: "return time.Hour", violations: "reordering",
	},
	{
		name: "stall-before-arrival", directory: "base/stall", function: "computeStallDelay",
		replacement: "return 0", test: "kv:TestFreezeIsNotTakenForTheLeadOfAClientsClock",
	},
	{
		name: "frozen-clock", directory: "base/stall", function: "AdvanceTo",
		replacement: "return", test: "kv:TestWriteFromBeforeAFreezeIsRefused",
	},
	{
		name: "late-write-predecessor", directory: "kv/protocol", function: "MayReplace",
		replacement: "return true", violations: "reordering", schedule: "slowWrite",
	},
	{
		name: "outcome-resolution", directory: "kv/protocol", function: "ResolveOutcome",
		replacement: "return NotApplied", violations: "linearizability",
	},
	{
		name: "closed-scope", directory: "kv/protocol", function: "CheckScope",
		original: "case !scope.IsOpen:", replacement: "case !scope.IsKnown:", test: "kv:TestDelayedWriteOfAHolderDoesNotEnterADeletedBucket",
	},
	{
		name: "bucket-placeholder", directory: "object/bucket", function: "readLastEpoch",
		original: `bucket.Revision == ""`, replacement: "false", test: "object/bucket:TestPausedCreationReusesNoEpoch",
	},
	{
		name: "mark-before-a-policy", directory: "object/bucket", function: "markAccess",
		replacement: "return nil", test: "object/bucketconfig:TestRecreatedBucketNeverGetsACachedPolicyThatWasNotCopied",
	},
	{
		name: "epoch-of-a-removed-bucket", directory: "object/bucket", function: "removeDeletedBucket",
		original: "last.Epoch < deleted.Epoch", replacement: "last.Epoch == 0", test: "object/bucket:TestDeletedBucketLeavesNothingToListAndKeepsItsEpoch",
	},
	{
		name: "documents-of-an-earlier-bucket", directory: "object/bucket", function: "removeDocuments",
		replacement: "return nil", test: "object/bucketconfig:TestRecreatedBucketLosesTheCachedConfiguration",
	},
	{
		name: "age-of-configuration-revisions", directory: "object/bucketconfig", function: "lookUp",
		original: "confirmed = table.scanStart", replacement: "confirmed = now", test: "object/bucketconfig:TestOutageOfAnotherSetFailsNoLookup",
	},
	{
		name: "listing-of-unmarked-revisions", directory: "kv/client", function: "needsHolder",
		original: "!key.Candidates[0].IsMarked()", replacement: "false", violations: "linearizability",
	},
	{
		name: "empty-disks-after-purge", directory: "cluster/quorum", function: "dropSuperseded",
		original: "acceptsMissedPurge ||", replacement: "", test: "kv:TestSetRestartsAfterAPurgeWithLostDisks",
	},
	{
		name: "prefetched-row-is-used-once", directory: "storage/tablestore", function: "takePrefetchedRow",
		original: "delete(s.prefetchedRows, string(indexKey))", replacement: "",
		test: "storage/tablestore:TestPrefetchedRowsFollowConcurrentWrites",
	},
	{
		name: "only-confirmed-queries-are-remembered", directory: "kv/catchup", function: "FindLaggingPeers",
		original: "addQuery(confirmed,", replacement: "addQuery(targets,",
		test: "api/admin:TestRepeatedAndConcurrentStatusCoversMissedWrite",
	},
	{
		name: "packed-row-is-verified", directory: "storage/tablestore", function: "areRecordsEqual",
		replacement: "return true", test: "storage/tablestore:TestRowsOfObjectsArePackedAndEveryRowIsRestored",
	},
	{
		name: "prefetch-beside-checkpoint", directory: "storage/tablestore", function: "addPrefetchedRow",
		original: "indexKey[1:]) == nil", replacement: "indexKey[1:]) == nil || true",
		test: "storage/tablestore:TestPrefetchedRowsFollowConcurrentWrites",
	},
	{
		name: "prefetch-from-current-snapshot", directory: "storage/tablestore", function: "addPrefetchedRow",
		original: "v.Snapshot != s.snapshot", replacement: "false",
		test: "storage/tablestore:TestPrefetchedRowsFollowConcurrentWrites",
	},
	// These two show that the simulation can report their violations.
	{
		name: "age-of-uploads", directory: "object/multipart", function: "expireUpload",
		original: "now.Add(-maxIdle)", replacement: "now.Add(maxIdle)", violations: "expiry",
	},
	{
		name: "recovery-after-purge", directory: "cluster/quorum", function: "dropSuperseded",
		original: "acceptsMissedPurge ||", replacement: "", violations: "recovery", firstSeed: 4, schedule: "replacementAfterPurge",
	},
	{
		name: "majority-clock", directory: "cluster/quorum", function: "MajorityTime",
		replacement: "wall, _ := s.Transport.Clock().WallTime(s.Transport.Self()); return wall, nil",
		test:        "object/multipart:TestOneWrongClockExpiresNoUpload",
	},
}
