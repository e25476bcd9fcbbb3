# A bad sector or read-only flash made a change of `flash` fail for ever

Status: current.

**Found by** the independent model-run check `swaps`. The disk stayed `failed` at every retry, although the same damage heals while `flash` is unchanged.

**Cause.** The copy stopped at the first read error, and the change deleted files on the previous device before and after it.

**Fix.** An unreadable index is not copied, and so is rebuilt. A segment is copied around its bad blocks and then compacted, which reports the lost shards.
As in the log's reader, a block counts as bad only while others are readable. The previous directory is deleted last, and a failure of that is only logged.

**Tests.** `TestChangeOfFlashRebuildsUnreadableIndex`, `TestRemovalOfFlashReportsTheKeysInABadSector`, `TestRemovalOfFlashNeedsItReadableButNotWritable`.
Their first form closed the disk cleanly, which can move the last segment off flash.

**Failed attempt.** The first fix kept the damaged segments in memory. The independent model-run check `mounts` created the new directory late: the retried start
knew of no damage, and a GET failed under `healthy` without one more server. The catalog now lists a damaged segment from before its copy is renamed until
compaction deletes it (`TestRetriedChangeOfFlashReportsTheKeysInABadSector`).

**Cost.** A last field in the catalog, from format version 4. Before that, a retried start leaves those shards to the sweep.
