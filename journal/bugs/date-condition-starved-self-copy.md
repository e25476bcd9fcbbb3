# A self-copy with a date condition starved on a hot key

Status: current.

**Found by** the independent model-run check `freezes` (`date-condition-starves-self-copy`). With an `If-Unmodified-Since` an hour ahead, half of the self-copies got 503 beside overwrites.

**Cause.** A regression of [the fix for copies that passed one date](hot-key-metadata-changes.md). It kept every copy with that header from being ordered before an overwrite,
and assumed that the next attempt gets 412. That holds only for a date in the past.

**Fix.** The copy is ordered before the overwrite if its conditions also hold for a modification time of now plus 2 s, which no other copy can have exceeded.

**Test.** `TestSelfCopyOfAHotKeySucceedsIfItsDateConditionIsInTheFuture`.

**Cost.** None. A copy whose date is under 2 s ahead tries again until it succeeds or gets 412.
