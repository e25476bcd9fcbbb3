package main

const protectionProperty = "kv/record:TestNoWriteRemovesOrShortensAProtectedVersion"

// protectionMutations disable the rules by which a holder enforces object lock.
var protectionMutations = []mutation{
	{
		name: "legal-hold-of-removals", directory: "kv/record", function: "checkRemoval",
		original: "version.Protection.LegalHold == protocol.LegalHoldOn", replacement: "false", test: protectionProperty,
	},
	{
		name: "retention-of-removals", directory: "kv/record", function: "checkRemoval",
		original: "c.checkRetention(version.Protection.Retention)", replacement: "nil", test: protectionProperty,
	},
	{
		name: "shortened-retention", directory: "kv/protocol", function: "Extends",
		original: "r.UntilMilliseconds >= former.UntilMilliseconds", replacement: "true", test: protectionProperty,
	},
	{
		name: "changed-retention-mode", directory: "kv/protocol", function: "Extends",
		original: "r.Mode == former.Mode", replacement: "true", test: protectionProperty,
	},
	{
		name: "bypassed-compliance", directory: "kv/protocol", function: "Applies",
		replacement: "return r.Mode != NoRetention && !bypassesGovernance", test: protectionProperty,
	},
	{
		name: "protection-of-changed-versions", directory: "kv/record", function: "changeVersion",
		original: "target.Version.Protection", replacement: "e.change.Protection", test: protectionProperty,
	},
	{
		name: "end-of-retentions", directory: "kv/record", function: "checkRetention",
		original: "c.Clock.MajorityTime()", replacement: "c.Now, error(nil)", test: "kv:TestMinorityOfClocksThatAreAheadEndsNoRetention",
	},
	{
		name: "start-of-default-retentions", directory: "kv/record", function: "chooseProtection",
		original: "c.Clock.LatestTime()", replacement: "c.Clock.MajorityTime()", test: "kv:TestMinorityOfClocksThatAreBehindShortensNoDefaultRetention",
	},
}
