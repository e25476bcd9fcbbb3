# An interrupted completion became undecidable, and delayed moves

Status: current.

**Found by** the independent model-run checks `retries` and `moves`. After a gateway's crash, the retried completion of a new key got 503 for ever
if a purge or a growth had ended meanwhile. That was a regression of [the receipts](completion-receipts.md). A move also waited 8 s for each part of such an upload.

**Cause.** A key without a record has no request list, only the set's absence token. A purge, the confirmation of a drop and the end of an import raise that token.
Receipts were resolved by an unrelated timer. The mover waited for a completion that nobody was running, and never took it over.

**Fix.** Each of the three steps first takes over the completions with a receipt in its set. The mover takes one over after its first wait.

**Wrong guess.** I first resolved the receipts of the moved uploads, and the test passed without the fix. The mover already carries their lists along. The keys that stay were affected.

The independent model-run check `overwrites` broke the version in which a purge skipped young receipts: a rewrite gives an old tombstone a new token
(`TestInterruptedCompletionSurvivesThePurgeOfARewrittenTombstone`).

**Tests.** `TestInterruptedCompletionOfANewKeyCanBeRetriedAfterAGrowth`, `TestRetryOfInterruptedCompletionUndoesNoPurgedDeletion` and `TestRelocationWaitsOnceForAnInterruptedCompletion`.

**Cost.** One scan of a set's uploads for each such step, and up to 2 s if a completion is running. A crash between that scan and the step still costs the upload.
