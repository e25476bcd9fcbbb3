# Tag changes and self-copies of a hot key starved

Status: current.

**Found by** the independent model-run check `ordering`. Beside 64 clients that overwrote a key, both got 503.

**Cause.** They read the record and swap it, and an overwrite always came between.

**Fix.** An overwrite erases tags and metadata. So a change that loses to one is ordered immediately before it and succeeds, like a combined write.
The key's holder knows which versions were followed by such an overwrite, and says so when it refuses the swap. It excludes self-copies, which may keep the tags,
and the writes that the new tags would have stopped: late ones, and deletions by a lifecycle rule.

**Two earlier versions** inferred the overwrite at the gateway, from a new ETag. The independent model-run check `overwrites` broke the first: uploads that were 10 s late
erased acknowledged tags (`TestLateUploadsEraseNoAcknowledgedTags`). The second also required a recent version. It still starved if all overwrites had the same content,
and [if the copy changed the checksum algorithm](hot-key-checksum-change.md).

The independent model-run check `swapwrites` broke the third version: several self-copies passed one `If-Unmodified-Since`, since none saw the others' modification time
(`absorbed-self-copies-pass-one-date-condition`). Such a copy now [tries again](date-condition-starved-self-copy.md) and gets 412 (`TestSelfCopyWithADateConditionDoesNotPrecedeAnOverwrite`).

**Rejected.** Reserving the key for one round trip stalls the overwrites for every such client. A condition on the ETag and metadata instead of
the version would trust MD5 to identify the body that the change writes back.

**Tests.** `TestMetadataChangesOfAHotKeySucceed`, `TestTagChangeOfAHotKeyWithConstantContentSucceeds`, `TestOnlyAnUploadAbsorbsAConcurrentTagChange` and
`TestOnlyAVersionWhoseSuccessorIsAnOverwriteIsReportedAsOverwritten`.

**Cost.** An error code, which needs format version 4, and 32 bytes for each version in a holder's memory.
