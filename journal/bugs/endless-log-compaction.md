# One flipped bit made an idle disk rewrite its log indefinitely

Status: current.

**Found by** the independent model-run check `disks`: with 12 MiB of data and no clients, a disk wrote 10.9 GB in 136 s, in the state `healthy`.

**Cause.** The bit was in the header of an extent shard's log entry. Compaction kept the segment for a repair, but the healer found the shard's blocks
intact. Removals are dropped only from the oldest segment, so compaction copied the same removals after each of its own checkpoints.

**Fix.** Removals behind a damaged segment no longer start a compaction. That also covers a shard that cannot be repaired. A verification of a shard
whose entry compaction could not copy now fails, so the healer replaces it. Other reads still use it.

**Rejected.** Copying the bytes under a new checksum would make a transient read fault permanent, on any number of disks at once.

**Tests.** `TestKeptSegmentDoesNotCauseEndlessCompaction` and `TestDamagedHeaderOfLoggedExtentIsRepaired`.

**Cost.** One shard is rebuilt from the peers although its bytes are intact.
