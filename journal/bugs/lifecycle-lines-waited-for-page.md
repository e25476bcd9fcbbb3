# A crash lost the audit lines of finished lifecycle deletions

Status: current.

**Found by** the independent model-run check `accounts` (`crash-loses-lines-of-finished-deletions`). Up to 1,000 deletions had no line, some of them seconds old.

**Cause.** The lines were written after each page of the scan.

**Fix.** Each is written when its deletion ends.

**Test.** `TestPassReportsADeletionBeforeItsPageEnds`.

**Cost.** None.
