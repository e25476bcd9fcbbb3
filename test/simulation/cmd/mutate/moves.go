package main

import "slices"

// firstMoveSeed is the first seed of the simulation that moves slots.
const firstMoveSeed = 1_000_000

func listAllMutations() []mutation {
	all := slices.Clone(mutations)
	for _, m := range moveMutations {
		m.firstSeed += firstMoveSeed
		all = append(all, m)
	}
	return all
}

// moveMutations remove the rules of slot moves, handovers and hardware moves. ../../README.md states each rule.
var moveMutations = []mutation{
	{
		name: "import", directory: "kv/holder", function: "adoptVersion",
		original: "found.hasNoVersion()", replacement: "false", violations: "linearizability",
	},
	{
		name: "source-fence", directory: "kv/replica", function: "FenceMove",
		original: "move.Source, ", replacement: "", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "serving-check", directory: "kv/replica", function: "checkServing",
		replacement: "return nil", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "serving-check-of-validations", directory: "kv/replica", function: "checkNewest",
		original: "r.checkServing(request.Key)", replacement: "nil", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "epoch-check-of-scans", directory: "kv/client", function: "ScanPage",
		original: "outdated < 0", replacement: "true", violations: "linearizability", schedule: "outdatedSource",
	},
	{
		name: "epoch-in-replies", directory: "cluster/quorum", function: "ReadSetState",
		original: "s.LayoutEpoch = ", replacement: "",
		violations: "linearizability", schedule: "rolledBackSource",
	},
	{
		name: "purge-during-move", directory: "kv/protocol", function: "MayPurgeSlot",
		replacement: "return role.IsServing()", violations: "linearizability", schedule: "purgeDuringImport",
	},
	{
		name: "listing-of-exported-keys", directory: "kv/client", function: "readImportedVersions",
		replacement: "return nil", violations: "linearizability", schedule: "purgeDuringImport",
	},
	{
		name: "imported-request-list", directory: "kv/holder", function: "importVersion",
		original: "return found, nil", replacement: "if found.state != nil { found.state.Requests.IDs = nil }; return found, nil",
		violations: "linearizability", schedule: "unansweredWrite",
	},
	{
		name: "token-floor", directory: "maintenance/rebalance", function: "advanceImport",
		original: "sourceToken+1", replacement: "sourceToken*0", violations: "linearizability", schedule: "unansweredWrite",
	},
	{
		name: "drop-confirmation", directory: "kv/replica", function: "ConfirmDrop",
		replacement: "return nil", violations: "linearizability", schedule: "returningSlot",
	},
	{
		name: "upload-relocation", directory: "object", function: "commitInSet",
		original: "s.confirmInOwner(ctx, target, ", replacement: "s.extents.Confirm(ctx, set, ",
		violations: "redundancy", schedule: "uploadDuringMove",
	},
	{
		name: "objects-of-parts", directory: "maintenance/rebalance", function: "importEntries",
		original: "objectName != entry.Key.Name", replacement: "false", violations: "redundancy", schedule: "completionDuringMove",
	},
	{
		name: "scan-of-exported-parts", directory: "kv/client", function: "listScanSets",
		original: "move.Source, ", replacement: "", violations: "listing", schedule: "completionDuringMove",
	},
	{
		name: "scopes-of-all-sets", directory: "object", function: "closeScopes",
		original: "layout.ListServingSets()", replacement: "layout.ListServingSets()[:1]", violations: "linearizability",
	},
	{
		name: "relocation-condition", directory: "object", function: "swapBatch",
		original: "target.condition.IfVersion = stored.version", replacement: "", violations: "linearizability",
	},
}
