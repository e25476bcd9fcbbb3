# A paused abort or DeleteBucket discarded newer parts and uploads

Status: current.

**Found by** the independent model-run check `ledger`. A gateway was paused for 7 s while it ran aborts. Parts that another gateway acknowledged meanwhile were gone after it resumed.

**Cause.** Both requests compared their age with the parts, and then swapped a record that a new part does not change. A pause between the two steps was not bounded.

**Fix.** An abort first sets the upload to completing, as expiry does. A new part must then take the upload over, which fails the abort's swap. The writer of an upload, a
part or a rule checks after its write that the bucket is active, and aborts a stalled deletion. Limiting the time of the last write would have left a window of 3 s.

**Tests.** `TestPausedAbortDiscardsNoLaterPart` and `TestPausedBucketDeletionDiscardsNoLaterContent` pause the request at each of its steps.

**Cost.** One more commit for an abort, and one more small read for each new upload, part and rule.
