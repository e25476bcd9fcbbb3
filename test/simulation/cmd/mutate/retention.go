package main

const (
	changedVersionTest = "object:TestRulesKeepAVersionThatChangesAfterTheListing"
	lateRestoreTest    = "object/restore:TestChangeAfterTheListing"
	workerKeyTest      = "api/s3api:TestReadWriteKeyDestroysNoVersion"
)

// retentionMutations let lifecycle rules, restores and access keys destroy or hide versions that they must keep.
var retentionMutations = []mutation{
	{
		name: "expiry-keeps-current-version", directory: "object", function: "removeExpiredVersions",
		original: "!entry.isOnlyVersion", replacement: "false", test: changedVersionTest,
	},
	{
		name: "expiry-keeps-retagged-version", directory: "object", function: "removeExpiredVersions",
		original: "IfStamp: version.Stamp,", replacement: "", test: changedVersionTest,
	},
	{
		name: "expiry-keeps-marker-above-versions", directory: "object", function: "selectExpiredVersions",
		original: " && len(versions) == 1", replacement: "", test: "object:TestExpirationAddsAMarkerThatOutlastsTheVersions",
	},
	{
		name: "restore-requires-enabled-versioning", directory: "object/bucket", function: "RequireEnabled",
		replacement: "return nil", test: lateRestoreTest,
	},
	{
		name: "restore-requires-listed-version", directory: "object/restore", function: "applyChange",
		original: "current == nil || current.VersionID != listed.VersionID || !current.ModTime.Equal(listed.ModTime)", replacement: "false", test: lateRestoreTest,
	},
	{
		name: "role-destroys-no-version", directory: "object/access", function: "checkRole",
		original: "needed.DestroysVersions", replacement: "false", test: workerKeyTest,
	},
	{
		name: "role-removes-only-markers", directory: "object", function: "removeIfMatching",
		original: "entry.DataDenial != nil", replacement: "false", test: workerKeyTest,
	},
	{
		name: "deny-covers-versions", directory: "object/access/policy", function: "ForCurrentVersion",
		replacement: "return a", test: "api/s3api:TestRequestsForVersionsNeedTheirOwnActions",
	},
}
