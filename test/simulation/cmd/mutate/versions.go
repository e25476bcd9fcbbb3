package main

// firstVersionSeed is the first seed of the simulation with versions. Those with slot moves follow after firstMoveSeed more.
const firstVersionSeed = 3_000_000

// anyWrongHistory matches each class of the checker of versions that does not depend on time.
const anyWrongHistory = "versions|linearizability"

// versionMutations remove the rules of versions.
var versionMutations = []mutation{
	{
		name: "displaced-null-version", directory: "kv/record", function: "addVersion",
		original: "!e.Version.ID.IsZero() && (!isNull || !e.Version.IsNull)", replacement: "!e.Version.ID.IsZero() && !e.Version.IsNull", violations: anyWrongHistory,
	},
	{
		name: "rows-of-commits", directory: "kv/record", function: "TakeRows",
		original: "rows = entry.appendRows(rows, name)", replacement: "_ = entry", violations: anyWrongHistory,
	},
	{
		name: "committed-base", directory: "kv/holder", function: "startCommit",
		original: "k.findBase(held)", replacement: "held.latest", violations: anyWrongHistory, schedule: "versionsInFlight",
	},
	{
		name: "rows-in-flight", directory: "kv/record", function: "locateVersion",
		replacement: "return e.LocateVersion(id)", test: "kv/record:TestVersionWhoseRemovalRowIsInFlightDoesNotBecomeCurrent",
	},
	{
		name: "versioning-with-high-parity", directory: "kv/client", function: "FenceVersioning",
		replacement: "return nil", test: "kv:TestHighParitySetEnablesVersioningOnlyIfNoRecoveryCanChooseAnOutdatedWrite",
	},
	{
		name: "versioning-of-imports", directory: "kv/holder", function: "importRevision",
		original: "held.versioning = e.versioning", replacement: "", test: "kv:TestDeletionInAnAddedSetAddsAMarker",
	},
	{
		name: "new-lock-for-imports-while-preparing", directory: "kv/holder", function: "needsNewLock",
		original: "held.dataSet != op.Key.Set", replacement: "false", test: "kv:TestDeletionAddsAMarkerAfterAChangeThatMissedAnAddedSet",
	},
	{
		name: "rows-of-recoveries", directory: "kv/holder", function: "adoptRevision",
		original: "found.state, found.base", replacement: "found.state, nil", violations: anyWrongHistory + "|redundancy", schedule: "interruptedRows",
	},
	{
		name: "head-above-rows", directory: "kv/record", function: "LocateVersion",
		original: "case entry != nil, order > 0,", replacement: "case order > 0,", violations: anyWrongHistory,
	},
	{
		name: "promotion-from-rows", directory: "kv/holder", function: "FindNewestRow",
		replacement: "return record.Value{}, nil", violations: anyWrongHistory,
	},
	{
		name: "time-of-promotions", directory: "kv/record", function: "promoteNextVersion",
		original: "ChooseModTime(e.GetStartTime(), e.change.Now)", replacement: "e.GetStartTime()", violations: "reordering", schedule: "lateWriteAfterRemoval",
	},
	{
		name: "single-null-version", directory: "kv/record", function: "addVersion",
		original: "isNull && !e.Head.NullID.IsZero()", replacement: "false", violations: anyWrongHistory,
	},
	{
		name: "current-version-of-expiry", directory: "kv/record", function: "removeVersions",
		original: "removal.KeepsCurrent &&", replacement: "false &&", violations: anyWrongHistory,
	},
	{
		name: "uncombined-versions", directory: "kv/record", function: "IsPlainOverwrite",
		original: " && !w.Versioning.KeepsVersions()", replacement: "", violations: anyWrongHistory, schedule: "hotKey",
	},
	{
		name: "outdated-mode", directory: "kv/protocol", function: "IsOutdatedBy",
		original: "v.Epoch < other.Epoch &&", replacement: "v.Epoch < other.Epoch && v.Mode == VersioningOff &&", violations: anyWrongHistory,
	},
	{
		name: "outdated-mode-on-disks", directory: "kv/voter", function: "checkVersioning",
		replacement: "return nil", violations: anyWrongHistory, schedule: "outdatedMode",
	},
	{
		name: "mode-in-all-scopes", directory: "object/bucket", function: "settleVersioning",
		original: "layout.ListServingSets()", replacement: "layout.ListServingSets()[:1]", violations: anyWrongHistory,
	},
	{
		name: "data-references", directory: "kv/record", function: "appendRows",
		original: "SplitDataIDs(e.Version.DataIDs)", replacement: `SplitDataIDs("")`, violations: "availability|redundancy",
	},
	{
		name: "removal-of-data-references", directory: "kv/record", function: "appendRows",
		original: "SplitDataIDs(e.FormerDataIDs)", replacement: `SplitDataIDs("")`, violations: "garbage",
	},
	{
		name: "markers-in-bucket-deletions", directory: "object/bucket", function: "findFirstObject",
		original: "Strict: isStrict", replacement: "Strict: isStrict, OmitsDeleteMarkers: true", violations: anyWrongHistory,
	},
	{
		name: "usage-of-promoted-versions", directory: "object/codec", function: "MeasureRecord",
		original: "value.Head.IsCurrentInRow", replacement: "false", violations: "usage",
	},
	{
		name: "removal-of-current-rows", directory: "kv/record", function: "removeVersions",
		original:    "e.addRemoval(version)",
		replacement: "if version.ID != e.Version.ID || version.IsNull || e.Head.IsCurrentInRow || e.Head.FindEntry(version.ID) != nil || len(removals) > 1 { e.addRemoval(version) }",
		violations:  anyWrongHistory + "|garbage|usage", schedule: "interruptedRows",
	},
	{
		name: "ids-of-resolved-writes", directory: "kv/holder", function: "storeResult",
		original: "Result: op.result}", replacement: "Result: op.result}; if len(head.Results) > 0 { stored.Result = head.Results[0].Result }", violations: anyWrongHistory,
	},
	{
		name: "rows-of-changed-versions", directory: "kv/record", function: "storeChangedVersion",
		original: "!isCurrent || target.HasExtents || value.HasExtents", replacement: "target.HasExtents || value.HasExtents", violations: anyWrongHistory,
	},
	{
		name: "id-of-null-versions", directory: "kv/record", function: "addVersion",
		original: "e.Head.NullID = stamp", replacement: "", violations: anyWrongHistory,
	},
	{
		name: "import-of-rows", directory: "kv/holder", function: "ImportRow", firstSeed: firstMoveSeed,
		replacement: "return nil", violations: anyWrongHistory,
	},
	{
		name: "rows-of-both-sets", directory: "kv/client", function: "ReadRows", firstSeed: firstMoveSeed,
		original: "range sets {", replacement: "range sets[len(sets)-1:] {", violations: anyWrongHistory, schedule: "purgeDuringImport",
	},
	{
		name: "relocation-of-versions", directory: "object/reference", function: "ImportRecord", firstSeed: firstMoveSeed,
		original: "return mayHaveOlderVersions ||", replacement: "return mayHaveOlderVersions && false ||", violations: "redundancy|availability", schedule: "uploadDuringMove",
	},
}
