# After the loss of flash, a repaired shard pointed to a hole

Status: current.

**Found by** the independent model-run check `disks`. After a repair, the loss of flash and `disk replace`, the state was `healthy`, but a GET failed without one more server.

**Cause.** The repair freed the old range, and its entry was lost with the flash. The rebuilt index listed the old range, and healing checks only the index.

**Fix.** After an index is rebuilt from an incomplete log, the start drops each shard whose container is absent or holds only zeros there. `SEEK_HOLE` selects the ranges to read.

**Rejected.** Verifying every shard before the disk counts as healed would take over a day for 20 TB.

**Test.** `TestLossOfFlashDoesNotRestoreFreedShard`.

**Cost.** One `lseek` for each shard in a container, at such a start only.

**The first fix covered only containers.** The independent model-run check `mounts` showed the same for a corrupt shard in the log. A rebuild of the index now
verifies each shard's checksum, without additional reads, and has a segment with a wrong one compacted, which reports the shards that are still current
(`TestLossOfFlashReportsCorruptShardsInTheLog`).
