package main

const abandonedAttemptsTest = "kv:TestAbandonedAttemptsDoNotCountAsARetry"

// lateWriteMutations remove the rules for writes that are delayed before their gateway, refused or unanswered.
var lateWriteMutations = []mutation{
	{
		name: "signing-time", directory: "kv/sendtime", function: "estimateTransitTime",
		original: "return max(lag, 0)", replacement: "return 0", violations: "reordering", schedule: "clientLinkOutage",
	},
	{
		name: "future-signature", directory: "kv/sendtime", function: "estimateTransitTime",
		original: "return maxLag", replacement: "return 0", violations: "reordering", schedule: "clientLinkOutage",
	},
	{
		name: "body-pause", directory: "kv/sendtime", function: "RecordBodyWait",
		replacement: "return", violations: "reordering", schedule: "clientLinkOutage",
	},
	{
		name: "late-replacement", directory: "kv/protocol", function: "MayReplaceLate",
		replacement: "return true", violations: "reordering", schedule: "clientLinkOutage",
	},
	{
		name: "absence-after-purge", directory: "kv/protocol", function: "EstimateAbsenceTime",
		replacement: "return importedAt", test: "kv:TestDelayedRequestDoesNotUndoAPurgedDeletion",
	},
	{
		name: "absence-after-move", directory: "kv/protocol", function: "EstimateAbsenceTime",
		original: "purgedUntil.After(importedAt)", replacement: "true", test: "kv:TestDelayedRequestDoesNotUndoADeletionThatAMoveLeftBehind",
	},
	{
		name: "retry-of-skewed-client", directory: "kv/sendtime", function: "isRetryOf",
		replacement: "return false", violations: "availability", schedule: "skewedClient",
	},
	{
		name: "retry-after-refusal", directory: "kv/sendtime", function: "isRetryOf",
		original: "followsRefusal &&", replacement: "(followsRefusal || true) &&", test: "kv:TestConcurrentDelayedRequestsDoNotCountAsARetry",
	},
	{
		name: "retry-delay", directory: "kv/sendtime", function: "isRetryOf",
		original: "isPrompt &&", replacement: "(isPrompt || true) &&", test: abandonedAttemptsTest,
	},
	{
		name: "retry-lag", directory: "kv/sendtime", function: "isRetryOf",
		original: "lagDifference.Abs()", replacement: "0*lagDifference", test: abandonedAttemptsTest,
	},
	{
		name: "retry-disconnection", directory: "kv/sendtime", function: "WaitForDisconnection",
		original: "ctx, DisconnectDelay", replacement: "ctx, 0", test: abandonedAttemptsTest,
	},
	{
		name: "disconnection-of-overtaken-write", directory: "kv/client", function: "waitIfOvertaken",
		original: "!mayBeAbandoned", replacement: "mayBeAbandoned || true", test: "kv:TestOvertakenWriteAppliesOnlyIfItsClientStillWaits",
	},
	{
		name: "upload-creation-time", directory: "kv/client", function: "checkModTime",
		original: "w.SentAfter.After(sendTime)", replacement: "false", test: "api/s3api:TestMultipartOverwriteWithASkewedClockNeedsNoRetry",
	},
	{
		name: "required-freshness", directory: "kv/client", function: "readPredecessor",
		original: "w.MustBeFresh", replacement: "false", test: "kv:TestDelayedWriteThatMustBeFreshIsRefused",
	},
	{
		name: "late-bucket-change", directory: "kv/client", function: "CheckReplacement",
		replacement: "return nil", test: "api/s3api:TestChangesOfTagsAndBucketsWithASkewedClockSucceedOnTheirRetry",
	},
	{
		name: "stall-before-authentication", directory: "kv/sendtime", function: "HasEarlyStall",
		replacement: "return false", test: "kv:TestWriteThatMeetsAFreezeAtItsStartIsRefusedWhateverItsKeyHolds",
	},
	{
		name: "assumed-freeze", directory: "kv/sendtime", function: "HasUnknownAge",
		replacement: "return false", test: "kv:TestWriteFromBeforeAFreezeOfUnknownDurationIsRefused",
	},
	{
		name: "creation-after-arrival", directory: "kv/client", function: "checkModTime",
		original: "w.request.GetHeaderAge()", replacement: "(-time.Hour)", test: "kv:TestCreationTimeAfterItsArrivalDoesNotMakeARequestNewer",
	},
	{
		name: "creation-by-other-clocks", directory: "kv/client", function: "checkModTime",
		original: "protocol.MayReplaceLate(arrivalTime, w.SentAfter)", replacement: "true", test: "kv:TestCreationTimeAfterItsArrivalDoesNotHideTheDelayOfAProxy",
	},
	{
		name: "assumed-freeze-in-presigned-uploads", directory: "kv/sendtime", function: "HasUnknownAge",
		original: "since = summary.startedAt", replacement: "_ = since", test: "kv:TestUploadWhoseEndIsReadAfterAFreezeOfUnknownDurationIsRefused",
	},
	{
		name: "authorization-at-commit", directory: "kv/client", function: "limitToAuthorization",
		replacement: "return nil", test: "api/s3api:TestUploadThatOutlastsItsKeyDoesNotApply",
	},
	{
		name: "expiry-of-authorization", directory: "kv/client", function: "limitToAuthorization",
		original: "min(request.ExpiresAt, validUntil)", replacement: "min(request.ExpiresAt, max(validUntil, request.ExpiresAt))",
		test: "kv:TestHolderEnforcesTheExpiryOfAnAuthorization",
	},
	{
		name: "stall-during-body", directory: "kv/sendtime", function: "HasLongStall",
		replacement: "return false", test: "kv:TestBodyThatWaitedThroughALongStallDoesNotApply",
	},
	{
		name: "unread-body", directory: "kv/sendtime", function: "recordRead",
		original: "max(0, now-wait-b.lastReadAt)", replacement: "time.Duration(0)", test: "kv:TestTimeInWhichAGatewayDoesNotReadAgesABufferedBody",
	},
	{
		name: "time-of-tag-change", directory: "kv/client", function: "limitRequest",
		original: "request.Write.KeepModTime", replacement: "false", test: "object:TestDelayedRequestUndoesNoLaterTagChange",
	},
	{
		name: "inherited-start-time", directory: "kv/record", function: "chooseStartTime",
		original: "startTime.After(previousTime)", replacement: "true", test: "object:TestSlowUploadHidesNoNewerWriteFromALateOne",
	},
	{
		name: "time-of-bucket-recreation", directory: "object/codec", function: "GetRecreationTime",
		replacement: "return time.Time{}", test: "object:TestDelayedRequestsDoNotEnterARecreatedBucket",
	},
	{
		name: "bucket-generation", directory: "object/bucket", function: "NewGenerationCheck",
		original: "identity.Generation != generation", replacement: "identity.Generation == 0", test: "object/multipart:TestRunningCompletionDoesNotEnterARecreatedBucket",
	},
	{
		name: "uploads-of-late-bucket-deletion", directory: "object/bucket", function: "checkContentTimes",
		original: "c.records.IsRequestFresh(ctx, key)", replacement: "true", test: "object:TestDelayedBucketDeletionUndoesNoLaterRequest",
	},
	{
		name: "receipt-of-completion", directory: "object/multipart", function: "RecoverCompletion",
		original: "upload.Receipt.IsZero()", replacement: "true", test: "object/multipart:TestRetryOfInterruptedCompletionUndoesNoLaterWrite",
	},
	{
		name: "age-of-clock-samples", directory: "cluster/quorum", function: "Now",
		original: ".EstimateWallTime", replacement: ".WallTime", test: "kv:TestOldClockSamplesDoNotDelayTheTimeOfASet",
	},
	{
		name: "clocks-of-other-sets", directory: "kv/client", function: "findEarliestNow",
		replacement: "return w.client.sets.Get(w.Key.Set).EarliestNow()", test: "kv:TestLateWriteIsRefusedIfItsKeyHasMovedToSlowerClocks",
	},
	{
		name: "earliest-set-time", directory: "cluster/quorum", function: "EarliestNow",
		replacement: "return s.Now()", test: "kv:TestLateWriteIsRefusedIfItsHolderSeesAnEarlierMedian",
	},
	{
		name: "early-refusal-of-full-sets", directory: "kv/holder", function: "refuseIfFull",
		replacement: "return false", test: "kv:TestWriteThatIsRefusedAsFullNeverApplies",
	},
	{
		name: "unknown-outcome-of-full-sets", directory: "kv/client", function: "resolveWrite",
		original: "newUnknownOutcome(failure.Err)", replacement: "failure", violations: "linearizability", schedule: "fullSet",
	},
	{
		name: "recovery-of-uncommitted-revisions", directory: "kv/protocol", function: "RecoverRevision",
		original: "!canCommit:", replacement: "!canCommit && !report.IsDecodable:", violations: "finality", schedule: "returningFailedWrite",
	},
	{
		name: "copy-of-uncommitted-revisions", directory: "kv/protocol", function: "MayBeCommitted",
		replacement: "return true", violations: "finality", schedule: "returningFailedWrite",
	},
}
