# The earlier forms of loosened tests

Status: current.

Status: two bugs are open.

**Found by** a review of the tests that had been changed after a failing run. Each earlier or stricter form was run again.

| Test | Form | Result |
|---|---|---|
| `TestWritesOfAnotherAccessKeyWaitAtTheGateways` | A burst of 5 s instead of 0.5 s | Fails; see below |
| `TestRebuildOfRecordsDeliversFloorRate` | No wait after the round trip rises from 0 to 100 ms | Fails: 2,485 to 2,877 instead of 3,300 records/s. For 10 s the [send window](transport-flow-control.md) takes the step for a queue, by design. The test measures the pacer's rate, so the wait stays. |
| `TestServersStayWithinTheirMemoryLimit` | 20 instead of 100 attempts | Passed 4 of 4 runs, one on a single shared core, where 2 of 600 GETs needed a retry. Retries begin when the queue is 15 s long, so the count only bounds the machine's speed. It stays 100. |
| `TestLaggingPeers` | 16 servers, seed 9 | Passes all nine faults. The slowest request took 0.64 s. |
| `TestRebuildWithBadLogSectorOnEverySource` | A sector moves only if too few shards would remain | 500 runs passed. 176 of their sectors were in a shard of the large object. |

The first attempt at the last test compared a segment's name with the name of its encrypted file, and never found a sector in a shard.

The review also found that [sustained writes of one access key failed another's GETs](bug-sustained-writes.md).

## Open: sustained writes of one access key delay another

Beside 4,000 PUTs/s of 64 KiB by a second key, the pipeline's p99 rises in every second. Over 5 s it was 0.5 to 0.96 s, and 77 to 376 of about 1,800 GETs failed.
`TestSustainedWritesOfAnotherAccessKeyLeaveThePipelineFast` is expected to fail. It takes a minute and 8 GB, so it needs `-load.sustained`.

**Cause.** Since [the fix for slow sets](bug-write-limit.md), a write is late only above twice the latency that a gateway measures at its lowest limit.
That latency includes the queue of the other 47 gateways. It rose to 160 ms, the limits rose with it, and the longer commits took the disks from the reads.

| Attempt | Result, in one or two runs |
|---|---|
| After 32 writes of one owner, raise the limit gradually instead of lifting it | 54 and 224 GETs failed |
| The same, and no faster rise after a long wait | 106 GETs failed |
| The same as the first, and late above 60 ms, as in 071869f | No failure, and a p99 of at most 330 ms in every second. It undoes most of the fix for slow sets, so it was not kept. |
| A lowest limit of 64 instead of 256 KiB, with a burst of 4 s | No failure, and a p99 of 210 ms. The second key fell to 250 PUTs/s, below the 700 that the short test requires. |

A gateway cannot tell a slow set from one that the other gateways load. A signal from the disks, such as the size of their commits, could.

## Deterministic forms beside the loosened ones

A second review called these changes weaker than the earlier tests. Each loosened test stays, unless the table says that it was restored.

| Loosened | Stricter test | What makes it deterministic |
|---|---|---|
| The body cache's hit rate is a mean | `TestOneBodyCacheUsesTwoThirdsOfItsSize` | A hash without a seed |
| The sweep has a larger shard and 1.9 cycles | `TestScheduledSweepRepairsASmallInlineShard` | One large segment, which is never compacted |
| Pre-writing excludes compaction | `TestSlowCommitsBetweenCompactionsOverwriteWholeBlocksOfDurableZeros` | Compaction runs between the commits |
| The fill of ext4 excludes measurements | `TestExt4ThatAnotherProgramKeepsFullStartsInSubdirectory` | It waits for the release of the ballast, and then fills again |
| `TestRemovedServerRejectsARetiredRootKey` had 1 disk and no stored key | Restored | |
| Long tests lack the race detector | `TestFullDiskWithLargeShardsRegainsItsSpace`, `TestScatteredDeletionsRegainSpaceOfLessThanOneSegment`, `TestShortCatchUpsWithNarrowExtents` | They run the same code, the first and last with less data |
| The memory test permits 100 attempts | `TestBacklogOfTransfersDrainsWithinTwentyAttempts` | Virtual time. It covers only admission. |
| The floor test waits for 15 s | `TestRebuildDeliversFloorRateJustAfterTheRoundTripRises` | It is expected to fail: the send window takes the higher round trip for a queue. No fix was tried. |

Two attempts failed. Requiring that compaction's own copies overwrite zeros fails even on an idle disk, because they outrun the spare files.
And 20 attempts without a delay do not outlast a backlog of four minutes, because a long queue refuses at once.
