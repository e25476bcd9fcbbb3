# A refused change of object lock had applied

Status: fixed before its release. `TestLateChangeOfObjectLockIsRefusedOnlyIfItHasNoEffect` fails without the fix.

In seed 6000107, a version had a default retention that only a refused request had set. That request had stored its state in the bucket's record, and met a conflict while it copied the state to the sets.
It began again 3.7 s after its arrival, found a record newer than itself, and reported `ErrTooLate`, which means "not applied".

That error is a 503, so no client was misled by it. But the repetition could also end in `409 InvalidBucketState`, if a lock had overtaken a suspension that writes had already obeyed.
PutBucketVersioning had the first flaw too. The seeds with versions did not show it, probably because they alternate between only two states and repeat each change until it succeeds.

Both operations now share one loop, in which every error after a stored state means an unknown outcome.
