# An object that is deleted in a running move keeps counting

Status: current. Open.

**Found by** a model's review of the manual. A bucket near its quota gets a false 403 until the move reaches the deleted keys.

**Cause.** The deletion is a tombstone in the destination. The source keeps the record, and subtracts only the totals that the mover has passed.

**Considered, not built.** The destination would have to store the size that each early import replaces, and remove it atomically when the cursor passes the key. That changes the record format.
Ignoring the source's moving slots instead would let a bucket exceed its quota.

**Test.** `TestObjectDeletedInARunningMoveDoesNotCount`, expected to fail.
