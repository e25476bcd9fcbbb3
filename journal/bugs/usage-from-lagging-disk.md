# Usage was read from a disk that had missed writes

Status: current.

**Found by** the independent model-run check `accounts` (`full-disk-disables-quota`, `resumed-server-exceeds-quota`). With one full disk, `bucket usage` said 0 and a quota had no effect.
When a paused server resumed, a full bucket reached 200% of its quota.

**Cause.** A measurement takes the counters of the first voting disk of each set. A disk keeps its vote while it misses writes, because any read quorum overlaps the disks that have them.
One disk is no quorum.

**Fix.** A disk answers only if a poll of its peers in the last 2.5 s left nothing to copy, and its server has not stalled since. Full disks are asked last.
If no disk qualifies, any voting one answers, so that quotas work in a full set.

**Rejected.** The median of `2m + 1` disks needs no such knowledge, but makes nine times as many disks count.

**Test.** `TestUsageIncludesTheWritesThatAFullDiskMissed` and `TestUsageIncludesTheWritesThatAResumedServerMissed`.

**Cost.** A field in the request, from format version 4. A disk that was cut off for less than 2.5 s can still omit the writes of that time.
