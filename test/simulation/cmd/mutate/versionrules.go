package main

// directedVersionMutations remove the rules of versions that only directed tests detect.
var directedVersionMutations = []mutation{
	{
		name: "versioning-states-at-joins", directory: "kv/voter", function: "AdoptVersioningStates",
		replacement: "return nil", test: "kv:TestReplacedDiskKnowsTheVersioningStateBeforeItAcceptsWrites",
	},
	{
		name: "preparation-of-versioning", directory: "object/bucket", function: "SetVersioning",
		original: "!bucket.GetVersioning().KeepsVersions()", replacement: "false", test: "kv:TestNoKeyIsVersionedWhileASetPermitsSpeculativeWrites",
	},
	{
		name: "no-speculation-with-versioning", directory: "kv/holder", function: "isBlindWrite",
		original: "op.Write.Versioning.Mode != protocol.VersioningOff", replacement: "op.Write.Versioning.Mode > protocol.VersioningPreparing",
		test: "kv:TestNoKeyIsVersionedWhileASetPermitsSpeculativeWrites",
	},
	{
		name: "purge-epoch-of-rows", directory: "kv/voter", function: "storeRows",
		original: "v.checkWrite(commit)", replacement: "v.checkStoring(commit.Key)", test: "kv:TestImportOfARowFromBeforeAPurgeIsRefused",
	},
	{
		name: "tombstone-after-last-row", directory: "kv/record", function: "HasVersions",
		replacement: "return !v.Version.ID.IsZero()", test: "kv/record:TestHeadBecomesATombstoneOnlyWithTheRowOfItsLastRemoval",
	},
	{
		name: "entries-of-imported-bases", directory: "kv/holder", function: "importRevision",
		original: "found.state.RestoreEntries(found.base)", replacement: "", test: "kv:TestImportOfAnUnmarkedHeadKeepsTheRowsOfItsBase",
	},
	{
		name: "repeated-read-of-null-versions", directory: "kv/holder", function: "answerFromRow",
		original: "op.VersionID == record.NullVersionID", replacement: "false", test: "kv:TestNullVersionThatIsReplacedDuringItsReadIsNotReportedAbsent",
	},
	{
		name: "new-token-for-each-versioning-state", directory: "kv/holder", function: "needsNewLock",
		original:    "held.versioning.IsOutdatedBy(op.Write.Versioning)",
		replacement: "func() bool { held.versioning = held.versioning.SelectNewer(op.Write.Versioning); return false }()", test: "kv:TestEachVersioningStateHasItsOwnLock",
	},
	{
		name: "extents-of-null-versions", directory: "object/reference", function: "listVersionsOfData",
		original: "visit(head.Head.NullID)", replacement: "", test: "object/reference:TestNoncurrentNullVersionReferencesItsExtents",
	},
}
