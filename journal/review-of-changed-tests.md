# A model's review of the tests that changed after commit 8726206

Status: current.

A fault test may be replaced only by one as strict. A model that wrote none of the changes read every modified or deleted test, scenario, mutation and
simulation setting, and compared the two CI scripts. It ran only the two experiments that are named below. Added tests, renames and adaptations to a changed signature are not listed.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `TestDelayedTagChangeUndoesNoChangeFromBeforeFormatVersion4`, and the scenario `delayed-tag-change-crosses-finalization` | Deleted with [its check](format-floor.md#what-it-costs); the scenario now starts at format version 4 | **Their subject still exists.** The new scenario `delayed-tag-change-crosses-migration` got 200 and the older tags in its one run. It is now a known issue. |
| The simulation's upgrades, `RunInEachFormat`, the layout "appended", and the power cuts at "version 1" | They start at format version 4 instead of 1 | The writers are gone. The readers remain, and only the archives test them: no test tears or damages the end of a log of version 1. |
| `FuzzDecodeVersion1Table` | No round trip, because the encoder is gone | Slightly weaker; a new test decodes fixed bytes. |

## As strict

| Test | Change |
|---|---|
| `.ci/run` | Every old check is a step, with the same seeds, packages and race detection. A failed step fails the run. The rollback uses 8726206 instead of 071869f. Regression scenarios and a second HAProxy are new. |
| Mutations | All 108 remain. `extent-confirmation`, `stall-before-arrival`, `frozen-clock` and `relocation-condition` moved to Go tests, and other mutations still exercise their checks. `load-index-preload` counts seeks, because latency no longer shows it. |
| Mutations `majority-clock`, `empty-disks-after-purge` | They moved to Go tests too, which left the simulation's checks `expiry` and `recovery` unproven. After this review, `age-of-uploads` and `recovery-after-purge` prove them again. |
| The simulation's checker | Stricter: the attempts of a completion are always one write. A third of the seeds has low catch-up limits. |
| `test/scenarios/run.py` | Stricter: an exception in an open bug's scenario fails the run. |
| Scenarios of older releases | They migrate instead of restarting, with the same checks. |
| `TestConversionSurvivesCrashAtAnyPoint`, `TestConversionYieldsToConcurrentChanges`, `TestRecordsOfFormatVersion1AreCountedDuringChanges`, `TestObjectMixesExtentsOfBothFormats` | They construct the data of version 1 themselves, with the same faults. |
| `TestSlowDirectoryListingLeavesDiskOnline` | Its delay ends after the last listing has begun, so it still covers every listing. |
| `TestRollbackToTheVersion1Release`, `TestClusterSecretRotation`, `TestDataOfTheFirstFormatMovesToNewServers` | Replaced by the same sequences with 8726206, or with the archive of 586ee3e. |
| Tests and scenarios of full disks, cold indexes and reboots | Incompressible rows keep the index as large as before. |
| `TestExhaustedDiskWithABacklogAboveItsReserveAcceptsBoundedWrites` | The share must equal the log's growth within 1,000 bytes, instead of falling by 20,000. |
| `TestWriteBoundSetRefusesNoWriteOfKeysThatDoNotCauseItsLoad` | An expected failure became a normal test, with real competing gateways. |
| `TestDrainCountsAResponseUntilItIsSent`, tests of unsent bytes | They wait for the kernel's delayed acknowledgment, which a drain now needs. Two cases are new. |
| `TestWritesDoNotOutrunCompaction` | Its limit rose from 6 to 68 segments, with ten times the writes; without the hold time the log reaches 265. After this review, the old expected failure returned unchanged as `TestWritesWithoutCreditsDoNotOutrunCompaction`. |
| Tests of `rulecache` | `bucketconfig` has both, with 3 s instead of 5 minutes. |
| `TestProgressOfCatchUpsWithNarrowExtents`, `TestArchivedChangesAreBounded` | 6,000 instead of 5,000 objects, and a lower minimum of the archive. The assertions are unchanged. |
| `TestRebuildDeliversFloorRateJustAfterTheRoundTripRises` | An expected failure. Its objects grew from 100 to 600 bytes, which makes the same rate harder to reach. |
| `TestInputsThatWouldBeIgnoredAreRefused`, `TestUnusualRequestForms` | Two answers changed on purpose, to those of S3. |
| Tests of `skerry-copy` | They shorten its new waits; the scenarios use the real ones. |

## Deleted with their subject

- The inferred write limit: `TestWriteLimitFallsOnlyWhileASharedSetIsSlow` and `TestWriteLimitStaysLowWhileTheSetIsWriteBound`.
- Refusals and encodings of clusters at format versions 1 to 3: restricted keys, policies, purges of keys, layout changes, bucket configurations, flash,
  pre-writing, key rotations, frames without owners, and rollbacks to the three older releases.
- `TestFinalizingRefusesWhileAnOfflineDiskPreventsTheConfirmation`. A migration cannot refuse in that case, so requests with `AES256` get 503 until the disk
  is replaced, as the upgrade guide says. `TestOfflineDiskDoesNotHideThePlaintextOnItsFlash` still checks that no answer is wrong.

After this review, the check of tag changes across a migration was restored. `delayed-tag-change-crosses-migration` now passes, and CI runs it.
