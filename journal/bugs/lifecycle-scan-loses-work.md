# A lifecycle scan skipped a page after an outage, and lost its position in a restart

Status: current.

**Found by** the independent model-run check `permissions`, in which expired objects remained 100 s after an outage, and by a review of the documented limits.

**Causes.** A pass advanced before it deleted, so its retry started after the failed page. Its position was only in memory.

**Fix.** A page is repeated as long as the rules cannot be confirmed, and once after a failed deletion. Unlimited repetition would let one
damaged key block all later ones. From format version 4, the set's disk stores the position with the revision of the rules.

**Tests.** `TestPassRepeatsThePageThatAnOutageHasInterrupted` and `TestPassResumesAfterARestartUnlessTheRulesHaveChanged`.

**Cost.** One unsynced log entry per page of a scan with several pages. The last one stays after its bucket is deleted.

The independent model-run check `resizing` found that a server which took a set over for the second time resumed its old position, and skipped the earlier keys
until the next day. A complete pass now follows each resumed one.
