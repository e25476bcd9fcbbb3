package main

import (
	"slices"
)

// firstMoveSeed is the first seed of the simulation that moves slots.
const firstMoveSeed = 1_000_000

func listAllMutations() []mutation {
	all := slices.Concat(mutations, lateWriteMutations, protectionMutations, credentialMutations, policyMutations, retentionMutations, directedVersionMutations, eventMutations, loadMutations)
	for _, m := range moveMutations {
		m.firstSeed += firstMoveSeed
		all = append(all, m)
	}
	for _, m := range versionMutations {
		m.firstSeed += firstVersionSeed
		all = append(all, m)
	}
	for _, m := range packMutations {
		m.firstSeed += firstPackSeed
		all = append(all, m)
	}
	for _, m := range simulatedLockMutations {
		m.firstSeed += firstLockSeed
		all = append(all, m)
	}
	return append(all, directedLockMutations...)
}

// moveMutations remove the rules of slot moves, handovers and hardware moves. ../../README.md states each rule.
var moveMutations = []mutation{
	{
		name: "import", directory: "kv/holder", function: "adoptRevision",
		original: "found.hasNoRevision()", replacement: "false", violations: "linearizability",
	},
	{
		name: "source-fence", directory: "kv/replica", function: "FenceMove",
		original: "move.Source, ", replacement: "", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "serving-check", directory: "kv/voter", function: "checkServing",
		replacement: "return nil", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "serving-check-of-validations", directory: "kv/voter", function: "checkNewest",
		original: "v.checkServing(request.Key)", replacement: "nil", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "epoch-check-of-scans", directory: "kv/client", function: "readInCurrentLayout",
		original: "outdated < 0", replacement: "true", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "epoch-in-replies", directory: "format/diskset", function: "ReadSetState",
		original: "s.LayoutEpoch = ", replacement: "",
		violations: "linearizability", schedule: "rolledBackSource",
	},
	{
		name: "purge-during-move", directory: "kv/protocol", function: "MayPurgeSlot",
		replacement: "return role.IsServing()", violations: "linearizability", schedule: "purgeDuringImport",
	},
	{
		name: "listing-of-exported-keys", directory: "kv/client", function: "readImportedRevisions",
		replacement: "return nil", violations: "linearizability", schedule: "purgeDuringImport",
	},
	{
		name: "imported-request-list", directory: "kv/holder", function: "importRevision",
		original: "return found, nil", replacement: "if found.state != nil { found.state.Requests.IDs = nil }; return found, nil",
		violations: "linearizability", schedule: "unansweredWrite",
	},
	{
		name: "token-floor", directory: "maintenance/rebalance", function: "advanceImport",
		original: "sourceToken+1", replacement: "sourceToken*0", violations: "linearizability", schedule: "unansweredWrite",
	},
	{
		name: "drop-confirmation", directory: "kv/purge", function: "ConfirmDrop",
		replacement: "return nil", violations: "linearizability", schedule: "returningSlot",
	},
	{
		name: "upload-relocation", directory: "object/reference", function: "commitInSet",
		original: "w.ConfirmInServingSet(ctx, target, ", replacement: "w.extents.Confirm(ctx, set, ",
		violations: "redundancy", schedule: "uploadDuringMove",
	},
	{
		name: "objects-of-parts", directory: "maintenance/rebalance", function: "importEntries",
		original: "objectName != name", replacement: "false", violations: "redundancy", schedule: "completionDuringMove",
	},
	{
		name: "scan-of-exported-parts", directory: "kv/client", function: "listScanSets",
		original: "move.Source, ", replacement: "", violations: "listing", schedule: "completionDuringMove",
	},
	{
		name: "scopes-of-all-sets", directory: "object/bucket", function: "closeScopes",
		original: "layout.ListServingSets()", replacement: "layout.ListServingSets()[:1]", violations: "linearizability",
	},
	{
		name: "relocation-condition", directory: "object/reference", function: "swapBatch",
		original:    "target.Condition = stored.RequireUnchanged()",
		replacement: "current, _ := r.writer.records.Get(ctx, target.Key, false); target.Condition.IfRevision = current.Revision",
		test:        "maintenance/rebalance:TestRelocationKeepsConcurrentChanges",
	},
	{
		name: "epoch-check-of-disks", directory: "kv/voter", function: "FindRole",
		original: "!role.IsCurrent(layout, state)", replacement: "false",
		test: "kv:TestDiskWithoutTheFencedLayoutGrantsNoLock",
	},
	{
		name: "epoch-check-of-holders", directory: "kv/holder", function: "adoptRevision",
		original: "!role.IsCurrent(", replacement: "false && !role.IsCurrent(",
		test: "kv:TestHolderThatMissedTwoMovesAsksTheSource",
	},
	{
		name: "destination-fence", directory: "kv/replica", function: "FenceMove",
		original: ", move.Destination", replacement: "",
		test: "kv:TestImportFencesBothSets",
	},
	{
		name: "durable-fence", directory: "kv/voter", function: "SyncLayoutEpoch",
		original: "v.SyncMembership(ctx)", replacement: "nil",
		test: "kv:TestFenceNeedsAnFsync",
	},
	{
		name: "completion-fence", directory: "maintenance/rebalance", function: "finishMove",
		original: "FenceMove(ctx, move, layout.Epoch)", replacement: "FenceMove(ctx, move, move.Number)",
		test: "maintenance/rebalance:TestMoveEndsAfterAFenceOfItsCompletion",
	},
	{
		name: "serving-check-after-fsync", directory: "kv/voter", function: "handleWrite",
		original: "cmp.Or(err, v.checkServing(key))", replacement: "cmp.Or(err)",
		test: "kv:TestSourceAcknowledgesNoWriteAfterItsSlotHasMoved",
	},
	{
		name: "tokens-above-source", directory: "kv/holder", function: "prepareLayout",
		original: "ObserveToken(sourceToken)", replacement: "ObserveToken(0 * sourceToken)",
		test: "kv:TestTokensOfAnImportExceedThoseOfTheSource",
	},
	{
		name: "transitive-token-floor", directory: "kv/replica", function: "FenceMove",
		original: "g.sets.Layout.Current().Sets[move.Source].TokenFloor", replacement: "0",
		test: "kv:TestFenceTokenCoversEarlierSourcesOfASlot",
	},
	{
		name: "exporting-check", directory: "kv/voter", function: "checkExporting",
		replacement: "return nil",
		test:        "kv:TestSourceExportsNothingAfterTheImport",
	},
	{
		name: "rewrite-of-unmarked-imports", directory: "kv/holder", function: "importRevision",
		original: "return found, nil", replacement: "if found.chosen != nil { found.action = protocol.Use }; return found, nil",
		test: "kv:TestReadCommitsAnUnmarkedRevisionOfTheSource",
	},
	{
		name: "scope-of-unmarked-imports", directory: "kv/holder", function: "importRevision",
		original: "e.hasClosedScope", replacement: "false",
		test: "kv:TestUnmarkedRevisionIsNotImportedFromAClosedScope",
	},
	{
		name: "import-by-hedged-reads", directory: "kv/holder", function: "readUnlocked",
		original: "role.HasAllKeys()", replacement: "role.IsServing()", violations: "linearizability",
	},
	{
		name: "import-under-partition-locks", directory: "kv/holder", function: "newSpeculativeLock",
		original: "role != protocol.Owner", replacement: "!role.IsServing()",
		test: "kv:TestWriteUnderAPartitionLockImportsItsKey",
	},
	{
		name: "epoch-before-hiding", directory: "kv/voter", function: "FindRole",
		original: "v.adoptLayoutEpoch(layout.Epoch)", replacement: "nil",
		test: "kv:TestDiskAdoptsTheEpochBeforeItHidesAKey",
	},
	{
		name: "epoch-before-drop", directory: "kv/purge", function: "dropForeignRecords",
		original: "p.voter.SyncLayoutEpoch(ctx, layout.Epoch)", replacement: "ctx.Err()",
		test: "kv:TestDiskAdoptsTheEpochBeforeItDropsAKey",
	},
	{
		name: "drop-after-writes", directory: "kv/purge", function: "dropForeignRecords",
		original: "p.voter.WaitForWrites()", replacement: "",
		test: "kv/purge:TestDropWaitsForAWriteThatPrecedesItsLayout",
	},
	{
		name: "drop-on-all-disks", directory: "kv/purge", function: "checkDropped",
		replacement: "return nil",
		test:        "kv:TestKeyFollowsItsSlotAwayAndBack",
	},
	{
		name: "purge-epoch-of-drops", directory: "kv/purge", function: "runPurge",
		original: "max(epoch, token)", replacement: "max(epoch)",
		test: "kv:TestPurgeEpochOfADropIsANewToken",
	},
	{
		name: "drop-before-adoption", directory: "kv/purge", function: "DropBeforeAdopting",
		replacement: "return nil",
		test:        "kv:TestDiskDropsBeforeItAdoptsAPurgeEpoch",
	},
	{
		name: "move-after-drop", directory: "cluster/topology", function: "StartMove",
		original: "move != nil", replacement: "false",
		test: "kv:TestFenceTokenCoversEarlierSourcesOfASlot",
	},
	{
		name: "parts-of-completions", directory: "object/multipart", function: "confirmMovingParts",
		original: "bytes.Equal(a.Content, b.Content)", replacement: "bytes.Equal(nil, nil)",
		test: "maintenance/rebalance:TestCompletionThatOverlapsARelocationLeavesNoExtentBehind",
	},
	{
		name: "healing-of-exported-extents", directory: "maintenance/local", function: "IsForeign",
		original: "role == protocol.Foreign", replacement: "!role.IsServing()",
		test: "maintenance/rebalance:TestSourceHealsTheExtentsOfAnImportingSlot",
	},
	{
		name: "collector-relocation", directory: "maintenance/gc", function: "relocateReferenced",
		replacement: "return nil",
		test:        "maintenance/rebalance:TestCollectorRelocatesAnExtentThatTheMoveMissed",
	},
	{
		name: "pins-of-downloads", directory: "extent/client", function: "stream",
		original: "defer r.pins.release()", replacement: "r.pins.release()",
		test: "maintenance/rebalance:TestDownloadOutlastsAMove",
	},
	{
		name: "layout-of-bucket-deletions", directory: "object/bucket", function: "closeScopes",
		original: "c.layoutRecord.Refresh(ctx)", replacement: "c.layout.Current(), ctx.Err()",
		test: "maintenance/rebalance:TestBucketDeletionByAnOutdatedServerCoversNewSets",
	},
	{
		name: "layout-compare-and-swap", directory: "maintenance/membership", function: "writeDraft",
		original: ", Condition: condition", replacement: "", violations: "linearizability",
	},
	{
		name: "forwarding-pointer", directory: "maintenance/membership", function: "readNewest",
		original: "stored.RecordSet == known.RecordSet", replacement: "true",
		test: "maintenance/membership:TestOutdatedServerFollowsTheForwardingPointer",
	},
	{
		name: "key-table-fence", directory: "object/access", function: "readFencedCopies",
		original: "set, layout.Epoch,", replacement: "set, 0,",
		test: "object/access:TestServerThatMissedAHandoverDoesNotUseTheOldCopies",
	},
	{
		name: "key-table-copy", directory: "object/access", function: "CopyTableToNextSets",
		original: "return s.store.mergeIntoCopies(ctx, readFencedCopies)", replacement: "return nil",
		test: "object/access:TestServerThatMissedAHandoverDoesNotUseTheOldCopies",
	},
	{
		name: "key-table-majorities", directory: "object/access", function: "gatherFromLayout",
		original: "next != nil", replacement: "false",
		test: "object/access:TestServerThatMissedAHandoverDoesNotUseTheOldCopies",
	},
	{
		name: "refusal-of-replaced-disks", directory: "kv/catchup", function: "handlePoll",
		original: "IsDiskReplaced(request.DiskId)", replacement: "IsDiskReplaced(0)",
		test: "maintenance/membership:TestPeersRefuseAReplacedDisk",
	},
	{
		name: "stop-of-replaced-disks", directory: "storage/localdisk", function: "checkInUse",
		original: "server.IsDiskReplaced(diskID)", replacement: "false",
		test: "maintenance/diskcopy:TestBindingActivatesTheCopyAndStopsItsOriginal",
	},
	{
		name: "binding-before-activation", directory: "cluster/topology", function: "IsCopyBound",
		replacement: "return true",
		test:        "maintenance/diskcopy:TestBindingActivatesTheCopyAndStopsItsOriginal",
	},
	{
		name: "single-binding", directory: "cluster/topology", function: "ReplaceMachine",
		original: "server.IsDiskReplaced(replacement.Previous)", replacement: "false",
		test: "maintenance/membership:TestPeersRefuseAReplacedDisk",
	},
	{
		name: "closed-source", directory: "maintenance/diskcopy", function: "closeDisk",
		original: "s.Disks.Suspend(ctx, index, active.ctx.Done())", replacement: "ctx.Err()",
		test: "maintenance/diskcopy:TestSuspendedDisksReturnToServiceWithoutTheTarget",
	},
}
