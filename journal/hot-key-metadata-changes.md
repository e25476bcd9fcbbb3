# Tag changes and self-copies of a hot key starved

Status: current. The bug remains if all overwrites have the same content.

**Found by** the independent model-run check `ordering`. Beside 64 clients that overwrote a key, both got 503.

**Cause.** They read the record and swap it, and an overwrite always came between.

**Fix.** An overwrite erases tags and metadata. So a change that loses to one is ordered immediately before it and succeeds, like a combined write.
Only new content proves an overwrite, since a self-copy may keep the tags. The first one does not count: it may have followed a lifecycle rule's
deletion, which the new tags could have prevented. No rule deletes an object that is seconds old.

**Rejected.** Reserving the key for one round trip stalls the overwrites for every such client. A condition on the ETag and metadata instead of
the version would cover equal content, but would trust MD5 to identify the body that the change writes back.

**Tests.** `TestMetadataChangesOfAHotKeySucceed`, and the expected failure `TestTagChangeOfAHotKeyWithConstantContentSucceeds`.

**Cost.** None.
