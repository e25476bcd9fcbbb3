# The earlier forms of loosened tests

Status: one bug is open.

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

## Regression tests that passed without their fix

A reviewer who wrote none of them undid the fixes of regression tests that had never been seen failing. Two still passed.

| Test | Cause | Change |
|---|---|---|
| `TestOutdatedMeasurementDoesNotReportAnExceededQuota` | The second set stopped before the first object was measured. | It waits 10 s of virtual time for the measurement, and then fails without the fix. |
| `TestFreezeIsNotTakenForTheLeadOfAClientsClock` | Not found | `TestStallsDoNotChangeTheRecordedLeadOfAClientsClock` checks the recorded lead itself, and fails without the fix. |

This review had no time to restore the loosened tests above, and tried none.
