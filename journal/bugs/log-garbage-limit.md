# Log garbage reached five times its limit

Status: current.

**Found by** the independent model-run check `disks`: under overwrites of 2 MiB, the log grew to 169 MiB, with a documented limit of 33 MiB.

**Cause.** Compaction knows only the garbage of the latest checkpoint, and those came every 128 MiB.

**Fix.** A checkpoint is also due when the log exceeds its last known live bytes by the garbage limit, and has grown by 16 MiB and an eighth.

**Test.** `TestOverwritesKeepGarbageNearItsLimit`.

**Cost.** Up to eight times as many checkpoints under fast writes to a log below 1 GiB that is near its limit.

The first version also checkpointed a small log that had grown only by live entries. The additional index table failed
`TestRebootedServerTakesNoLoadUntilItsIndexIsInMemory`, so the limit now counts the live entries since the last checkpoint.

**Open.** Nothing slows writes down to the rate of compaction, so they can exceed the limit while they last (`TestWritesDoNotOutrunCompaction`). On a full disk,
deletions get 503 instead, until compaction has caught up. Two fixes were considered and not built. Refusing writes at the limit would turn a kept damaged segment or a busy
hard disk into failed PUTs, although the disk has space. Delaying their commits gives no bound, because concurrent writes share one commit.

We then built a third: while the log exceeds its limit, a write is committed but not acknowledged. That passes the test. But deletions create garbage without any fast write. After two thirds of
a log of 125 MiB were removed on a disk with seeks of 8 ms, a write waited for 4.8 s instead of 56 ms, in virtual time. That wait lasts until compaction has caught up, so it grows with the log, and it occurs
on all disks of a set at once. A lifecycle rule would thus stop the writes of a set that has free space. We removed it.
