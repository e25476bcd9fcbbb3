package main

// firstLockSeed is the first seed of the simulation with object lock.
const firstLockSeed = 2 * firstVersionSeed

// simulatedLockMutations remove the rules of object lock that the simulation detects.
var simulatedLockMutations = []mutation{
	{
		name: "no-suspension-with-lock", directory: "object/bucket", function: "SetVersioning",
		original: "bucket.Lock.IsEnabled &&", replacement: "false &&", violations: "locks",
	},
	{
		name: "default-retention-in-scopes", directory: "object/bucket", function: "changeVersioning",
		original: "mode, lock, true", replacement: "mode, lock, bucket.Versioning != mode || !bucket.Lock.IsEnabled", violations: "locks",
	},
	{
		name: "report-of-locked-versions", directory: "object", function: "checkUnlocked",
		replacement: "return nil", violations: "locks|versions",
	},
	{
		name: "protection-of-new-versions", directory: "object", function: "PutObject",
		original: "ctx = s.records.BeginRequest(ctx)", replacement: "ctx = s.records.BeginRequest(ctx); target.Protection = PutRequest{}.Protection", violations: "locks",
	},
	{
		name: "removal-of-locked-versions", directory: "kv/record", function: "checkRemoval",
		original: "c.checkRetention(version.Protection.Retention)", replacement: "nil", violations: "locks",
	},
	{
		name: "time-of-protection-changes", directory: "kv/record", function: "applyToVersions",
		original: "e.changeProtection()", replacement: "e.changeProtection(); change.MinAge = nil", violations: "locks", schedule: "lateRelease",
	},
}

// directedLockMutations remove the rules of object lock above the records that directed tests detect.
var directedLockMutations = []mutation{
	{
		name: "settled-versioning-before-lock", directory: "object/bucket", function: "changeObjectLock",
		original: "bucket.IsVersioningPending &&", replacement: "false &&", test: "object:TestNoLockIsStoredWhileASetIsSuspended",
	},
	{
		name: "enabled-versioning-before-lock", directory: "object/bucket", function: "changeObjectLock",
		original: "bucket.Versioning != protocol.VersioningEnabled", replacement: "false", test: "object:TestObjectLockAndSuspensionExcludeEachOther",
	},
	{
		name: "no-refusal-of-stored-states", directory: "object/bucket", function: "runVersioningChange",
		original: "err != nil && isStored", replacement: "false", test: "object:TestLateChangeOfObjectLockIsRefusedOnlyIfItHasNoEffect",
	},
	{
		name: "expiry-skips-locked-versions", directory: "object", function: "selectExpiredVersions",
		original: "protection.IsEnforced(now, false)", replacement: "false", test: "object:TestRulesSendNoWriteForALockedVersion",
	},
	{
		name: "protection-of-completions", directory: "object/multipart", function: "CreateUpload",
		original: "identity.Generation, request.Protection", replacement: "identity.Generation, upload.Protection", test: "api/s3api:TestEveryUploadSetsItsOwnProtection",
	},
	{
		name: "lock-conditions-of-completions", directory: "object/multipart", function: "attemptCompletion",
		original: "request.AuthorizeProtection != nil", replacement: "false", test: "api/s3api:TestPolicyConditionsBoundARetention",
	},
	{
		name: "permission-of-bypass", directory: "api/s3api", function: "authorizeBypass",
		original: "governanceBypass{denial: err}", replacement: "governanceBypass{isGranted: true}", test: "api/s3api:TestObjectLockNeedsItsOwnActions",
	},
}
