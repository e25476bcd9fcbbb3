# Tag changes and self-copies of a hot key starved

Status: current. The bug remains if all overwrites have the same content.

**Found by** the independent model-run check `ordering`. Beside 64 clients that overwrote a key, both got 503.

**Cause.** They read the record and swap it, and an overwrite always came between.

**Fix.** An overwrite erases tags and metadata. So a change that loses to one is ordered immediately before it and succeeds, like a combined write.
Only new content proves an overwrite, since a self-copy may keep the tags. The overwritten version must be recent. Otherwise a lifecycle rule may have deleted it,
which the new tags could have prevented, or the overwrite may be a late one, which they would have stopped.

The independent model-run check `overwrites` broke the first version, which only counted two overwrites: uploads that were 10 s late erased acknowledged tags (`TestLateUploadsEraseNoAcknowledgedTags`).
It also showed that [a change of the checksum algorithm](hot-key-checksum-change.md) still starved.

**Rejected.** Reserving the key for one round trip stalls the overwrites for every such client. A condition on the ETag and metadata instead of
the version would cover equal content, but would trust MD5 to identify the body that the change writes back.
With equal content, a gateway cannot tell an overwrite from a self-copy that kept the tags. The holder could, but would need a new reply for it.

**Tests.** `TestMetadataChangesOfAHotKeySucceed`, and the expected failure `TestTagChangeOfAHotKeyWithConstantContentSucceeds`.

**Cost.** One more small read after a conflict.
