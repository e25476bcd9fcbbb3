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
}
