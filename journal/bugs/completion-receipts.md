# A retried completion applied twice

Status: current. It replaces the takeover rule of [Multipart uploads](../object-multipart.md).

**Found by** the independent model-run checks `extents` and `ordering`. A gateway was killed after it had written the object
and before it had marked the upload. A PUT then replaced the object, and the client's retry of the completion undid that PUT.

**Cause.** A takeover asked only whether the current object came from this upload. After an overwrite it could not tell
"applied and replaced" from "never applied", and reopened the upload. A unit test and both checkers accepted that.

**Fix.** The record protocol already answers that question, from the request list that each version inherits. A completion now stores its
request ID and token in the upload before it sends the write, and a takeover resolves them. A gateway that cannot record the outcome
takes a new origin, as after a restart, so that its request stays listed. Abandoned receipts are [resolved before a purge](undecidable-completion.md) can
discard the list. If the list is gone all the same, the upload refuses further completions.

The independent model-run check `histories` broke the first version: a list of over 8 requests was emptied once its key had been idle for a minute,
which is the normal state of a key that many gateways share. That rule only saved bytes, and is removed.

**Rejected.** Treating the completion as applied whenever the key has changed is wrong if the other write was conditional on the version
before. Carrying upload IDs in all later versions of the key would have been a second request list.

**Tests.** `internal/object/multipart/receipt_test.go`. `TestStalledCompletionIsRecovered` required the reopening, and now requires the opposite.

**Cost.** Format version 4, and the fix is inactive until the upgrade is finalized. A completion has one more small commit, in place of a read.
An upload whose receipt cannot be resolved must be sent again. That takes a crash in the commit itself, and then, before the takeover, the
end of a move or a purge of later tombstones in the set of a key without a record, or a request list that reaches 1,024 entries.
A shared key now keeps about 10 bytes for each gateway process that ended soon after writing it.
