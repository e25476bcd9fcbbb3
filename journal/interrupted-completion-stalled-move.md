# An interrupted completion stalled a move

Status: current.

**Found by** the independent model-run check `moves` (`move-after-interrupted-completion`): no slot moved in 60 s, without a reported cause.

**Cause.** The relocation of each part waited 8 s for the completion of its upload, also if the gateway had crashed long before.

**Fix.** The wait ends once the upload's record is 8 s old. Every attempt of a completion rewrites that record, so running ones still have priority.

**Test.** `TestInterruptedCompletionDoesNotDelayEachPartOfAMove`.

**Cost.** None. A wrong clock can only shorten or lengthen the wait.
