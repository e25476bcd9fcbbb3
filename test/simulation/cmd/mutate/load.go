package main

// loadMutations remove the mechanisms that hold the latency under load. They cause no wrong answer, so tests of latency or seeks detect them.
var loadMutations = []mutation{
	{
		name: "load-fairness", directory: "base/fair", function: "Peek",
		original:    "state.virtualTime <= next.virtualTime",
		replacement: "q.getOldestEntry(state).ArrivalTime.Before(q.getOldestEntry(next).ArrivalTime)",
		test:        "../test/load:TestBurstOfAnotherAccessKeyLeavesThePipelineFast",
	},
	{
		name: "load-cancellation", directory: "kv/forward", function: "Send",
		original: "defer call.handle.Cancel()", replacement: "",
		test: "../test/load:TestAbandonedReadsDoNotDelayTheRecovery",
	},
	{
		name: "load-index-preload", directory: "storage/index", function: "LoadTables",
		replacement: "return 0", test: "storage/index:TestOpenReadsTheIndexWithFewSeeks",
	},
	{
		name: "load-index-prefetch", directory: "storage/tablestore", function: "prefetchIfUncached",
		replacement: "return nil", test: "storage/tablestore:TestCompactionReadsAnUncachedIndexSequentially",
	},
	{
		name: "load-index-refusal", directory: "storage/index", function: "mustAvoidSeek",
		replacement: "return false", test: "kv:TestReadsNeedNoSeeksWithHalfOfTheIndexInMemory",
	},
	{
		name: "load-outage-slots", directory: "base/fair", function: "ReleasePermit",
		replacement: "return", test: "../test/load:TestLostGroupDoesNotDelayOtherGroups",
	},
}
