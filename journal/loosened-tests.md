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

The review also found that [sustained writes of one access key failed another's GETs](bugs/bug-sustained-writes.md).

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

## Attempts to restore the earlier forms

A third review ran these on four cores of a loaded machine.

| Weaker test | Attempt | Outcome |
|---|---|---|
| Long tests lack the race detector | With it, the two tests of full disks passed in 195 and 233 s. `TestProgressOfCatchUpsWithNarrowExtents` was stopped after 270 s of processor time. | One of the six cases of full disks is restored as `TestFullDiskWithLargeMetadataRegainsItsSpace`, which took 18 to 41 s and passed 45 of 45 runs. |
| Pre-writing excludes compaction | The released form passed 2,500 runs without the race detector, and failed 33 of 150 with it. | Not restored: [the design permits the failing order](flaky-prewrite-test.md), so only the scheduler prevents it. |
| The floor test waits for 15 s | Without the wait, it measured 2,485 instead of 3,300 records/s. | Not restored: that form stays an expected failure. |
| The memory test permits 100 attempts | Not run again | Not restored: the number of attempts depends on real time. |
| `select_interrupted` of `retries-never-take-over-interrupted-completion` accepts every open upload, also one whose completion never began | It had recognized a takeover by its wait of 2 s. That wait now counts from the upload's last change, and the restart alone took 3.5 s. | Not restored. The scenario still failed without [its fix](bugs/takeover-timeout-per-request.md), in one run with 3 of 41 uploads. The fix also has a Go test. |

## Other changes that accept more

| Change | Reason |
|---|---|
| A Go test instead of the simulation detects the mutations `fencing`, `catch-up-before-voting`, `ticket-lifetime`, `closed-scope`, `earliest-set-time` and `healing-of-exported-extents` | [They needed too many seeds](simulation-mutations.md). Nothing shows any more that the simulation finds them. |
| `TestCompletionAndPartOverwriteNeverBothSucceed` also accepts one specific 503 for the part | [A part that was written must not get 404](bugs/refused-part-in-object.md). |
| `TestSwitchNoticesAKeyThatItsDeletionReveals` repeats the switch with a complete inventory | The switch now refuses an inventory that lacks a listed key, which `TestSwitchToMinIORequiresACurrentInventory` tests. |
| `TestRequestListExpiresByTheTimeOfTheSet` and the transport's four tests of slow links are deleted | Their code was removed. `rebuild-expires-leases` is an expected failure again. |
| A compatibility archive may have 1.25 MB instead of 0.5 MB | An encrypted archive does not compress. |

`replacements-beside-outage-fail-running-upload` became stricter when its upload grew from 128 to 180 MiB. Without its fix, the smaller form passed and the larger one failed.
