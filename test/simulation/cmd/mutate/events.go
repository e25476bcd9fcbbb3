package main

// eventMutations lose an event, or cause one for a write that has not applied.
var eventMutations = []mutation{
	{
		name: "resolution-of-intents", directory: "object", function: "ResolveIntent",
		replacement: "return nil, nil", test: "../test/events:TestUnansweredWriteHasAnEvent",
	},
	{
		name: "durable-intents-in-every-head", directory: "object/outbox", function: "queueIntents",
		original: "isRecent && !intent.isDurable", replacement: "isRecent", test: "object/outbox:TestHeadKeepsWhatItHasAcknowledgedWithinARecord",
	},
	{
		name: "event-of-repeated-completions", directory: "object/outbox", function: "PublishEarlierWrite",
		replacement: "return nil", test: "../test/events:TestRepeatedCompletionRepeatsItsEvent",
	},
	{
		name: "status-of-webhooks", directory: "object/outbox", function: "postBatch",
		original: "response.StatusCode/100 != 2", replacement: "false", test: "../test/events:TestRemovedTargetLosesOnlyItsOwnBacklog",
	},
	{
		name: "no-event-of-refused-writes", directory: "object/outbox", function: "classifyError",
		original: "protocol.NotApplied", replacement: "protocol.Applied", test: "../test/events:TestRulesSelectByTypePrefixAndSuffix",
	},
	{
		name: "no-event-of-refused-removals", directory: "object/outbox", function: "Write",
		original: "write.Result.Outcomes[index] == record.RemovalRefused,", replacement: "",
		test: "../test/events:TestPartlyRefusedRemovalHasNoEventForTheLockedVersion",
	},
}
