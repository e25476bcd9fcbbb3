# Flaky test of pre-written segments

Status: fixed. The test was wrong, not the product.

**Found by** CI. `TestSlowCommitsOverwriteWholeBlocksOfDurableZeros` failed in 32 of 150 runs with `-race`, which randomizes the
scheduler. At 071869f it passed 100 of 100.

**Cause.** The test requires that every commit overwrites durable zeros. Its log is three quarters padding, and since
[the garbage limit](bugs/log-garbage-limit.md) also starts checkpoints, a round of compaction can fall among the checked commits. A trace of
the writes showed one group of 28 KiB of copies that filled the 32 KiB segment before the next spare file existed. The following commit
then appended to a new file. That is the design: a commit never waits for a spare file, and an append is as durable.

**Fix.** With segments of 128 KiB, the log stays below the garbage limit. The assertions on each write are unchanged. The test now also
requires that the checked commits cross into a new segment, and that nothing was compacted.
