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

## A second review

Another model found further gaps. A third, which wrote none of the product, closed them.

| Gap | Now |
|---|---|
| `rollback-disables-access-key` used an action that commit 8726206 knows, so it could not fail. | It uses four actions and two patterns that are new. Two controls require that 8726206 refuses each, and that a finalized cluster accepts each. |
| `rotation-at-format-2-keeps-data-key` migrated first. Its check was also vacuous: the first start after a migration adds a data key without any rotation. | It rotates with the old binary, beside old servers, before the migration, after it, and after finalizing. It requires the exact number of the data key. |
| No test named `format.ErrNotFinalized`. | `TestGateRefusesAFeatureUntilItsVersionIsActive`, `TestFeatureOfAnUnfinalizedUpgradeIsAClientError` |
| Nothing checked that the binary of 586ee3e refuses a newer disk. | `TestVersion1ReleaseRefusesMigratedAndFinalizedDisks`, in the CI step `rollback` |
| Nothing tore a log of version 1. | `TestInterruptedWritesAtTheEndOfVersion1LogsLoseNothing` tears all eight logs of an archive in different ways. `TestDestroyedEndsOfVersion1LogsAreHealed` destroys acknowledged entries on `m` disks. Both use one crash image, where the old test used over 15. |
| `FuzzDecodeVersion1Table` had no round trip. | The test has the old encoder, which must reproduce the fixed bytes. |
| [Slow refusals of a skewed client](bugs/slow-refusal-of-skewed-client.md) had no expected-to-fail test. | `slow-refusals-exhaust-attempts-of-skewed-client` |
| `write-at-start-of-move-leaves-set-without-tolerance` passed unexpectedly. | The bug is not fixed: the scenario depends on a race. In five runs each it occurred once with commit ce57f509, and once with commit 8726206. |

## A third review

A model that wrote none of the changes read the diff of every test, scenario, mutation, harness and CI file that lost a line from commit `ce57f509` to `4d2f3f32`.

**A deleted test hid a late overwrite.** Commit `1f72fed9` took `HasEarlyStall` for a rule of access keys, and deleted it with three tests and a mutation.
It also protected the promise on late writes. A gateway whose peers have all restarted cannot measure its freeze, and assumes 5 s. That was chosen to expire every
waiting write, but an expired write may still replace a revision that is older than its estimated send time. After a freeze of 60 s, a deletion without a signing time,
as of a presigned URL, removed a write from 30 s later. No seed had shown this. The rule, its tests and its mutation are restored.

The rule was not enough. With reconnection delays of 0 to 8 s, the write still applied at 3 s: the freeze was then assumed during the read of the key, after the rule's check.
A write that is not fresh now also fails if a freeze was assumed since its last 32 MiB began, checked after that read (`HasUnknownAge`, mutation `assumed-freeze`).
`TestWriteFromBeforeAFreezeOfUnknownDurationIsRefused` fails in 20 of 20 runs without that check. The cost is a 503 for a long copy or upload whose gateway assumes a freeze.
That refused the upload of the scenario `assumed-freeze-backdates-upload`, whose peers restart in the middle of its body. So the check now counts only a freeze that is assumed after the last read.
Bytes that waited in the kernel through the freeze, and are read only after it was assumed, keep an estimated age, as in commit `8726206`.

| Weaker | Change | Now |
|---|---|---|
| `kv/late_test.go`, `kv/overtaken_test.go`, `kv/sendtime/request_test.go`, `mutate/latewrites.go` | Deleted tests, a later "newer" write, and `MustBeFresh` | Restored. `TestWriteThatMeetsAFreezeNeedsANewAuthorization` expected success after a freeze of 6 s. It uses 3.5 s, where only the authorization decides. |
| `test/history/request.go` | `NoSuchVersion`, and 405 with a delete marker, were permitted for any request | Only for one that names a version |
| `extent/client/prefetch_test.go` | The range no longer reaches the end of its object | `TestWholeObjectOfFourPartsReadsEachHardDiskOnce` has the old case. |
| `test/load/cleanup_test.go` | The status must name the cleaner only in an extra phase through one gateway, because the faster deletion fills no queue | Not restored. The limits of latency and rate are unchanged. |
| `tablestore/knownbug_test.go` | `TestBatchesDoNotOutrunCompaction` replaces the expected failure, with a constant supply of credits and no log | Not restored. No test bounds a real log under DeleteObjects. |
| `mutate/versions.go` | The new mutation `rows-before-tombstone` was dropped again, because only another bug had seemed to detect it | Not restored. No mutation shows that a head stays live until its last row is removed. |

| As strict | Change |
|---|---|
| `.ci/run`, `.ci/steps.mk`, `scripts/simulate.sh` | More steps and packages |
| `test/simulation` | Seeds below 3000000 keep their draws and their checker. Those with versions use `test/history/versions` instead of Porcupine. |
| `mutate/{main,moves,mutations}.go` | Four mutations follow their code, with the same tests or schedules. |
| `test/faults/{random,purge,resize}_test.go`, the rest of `test/history`, `test/clients` | Variants with versions, and more clients. The old runs are unchanged. |
| `test/scenarios` | Two are stricter, and one expected failure became a regression test. Four new expected failures are new scenarios. |
| `test/healing/catchupcost_test.go` | A low value for a new limit, so that a listing takes several windows |
| `storage/container`, `shardstore`, `tablestore/logorder_test.go`, `maintenance/gc`, `kv/{catchup,forward,purge,record,voter}`, `object`, `object/access`, `api/{admission,sigv4}`, `server`, `testutil` | New signatures and new cases, with the same assertions |
| `api/s3api`, `access/policy` | Examples of unsupported features were replaced by ones that still are. |
| `storage/scheduler` | No test lost a line. |
| `test/transfer`, `test/harddisk`, `scripts/bench-*.sh` | Measurements. The workloads of `bench-garbage.sh`, `stream` and `contended`, and two windows of `full-size`, changed, so their figures are not comparable with earlier ones. |

## A fourth review

A model that wrote none of the changes read the diff of every existing test, scenario, mutation and CI file from commit `6872dba8` to `7ff137b5`, commits `cf3d05e5` and `ffcda2c7`,
and `test/movemodel` since `8726206`. It also read single commits, because the whole diff hides a test that was added and then relaxed. The first four rows are such tests.

| Weaker | Change | Now |
|---|---|---|
| `TestDisksKeepUpWithAFaultAboveThePeakLoad` | `badfec59` raised the p99 limits from 170 and 400 ms to 260 and 500, lowered a rebuild rate from 27 to 22 MB/s, allowed 199 refusals instead of 0, and ran 15 s instead of 60. Its message does not say so. | Restored. 40 of 40 runs pass, 8 of 8 with the race detector, and 353 of 353 more at three times the peak. |
| `TestFaultsNeverYieldAWrongBodyOrReuseAnOffset`, `TestChoicesFollowRandomDelays` | `61d15dc2` ran 4 seeds instead of 8, and `26b5ff51` 500 cases instead of 2,000. Neither message says so. | Restored. Both pass. |
| `TestSlowLinksGiveNoKeyASecondHolder` | `90ffa44a` sent a fifth of the requests. | Restored. It passes. |
| `TestPacksAndVersionsUnderFaults` | Since `da7b1ea6`, the erasure has no limit of a minute and bypasses the CLI, and the check of the shards is repeated until it passes. | Not restored: packing continues during that check. The history check and the final read are unchanged. |
| `TestPackedMediumObjects` | `bb7d1807` dropped the limit of 1.3 seeks for objects above 2 MiB. | Not restored. The test runs only on request, and nothing bounds those seeks. |
| `simulation/damage_test.go` | Bit rot spares `log/identity-*`, after seed 26 failed. That also spares temporary copies that are no links. | Accepted: damage of the identity needs an operator, and was never meant to be injected. |
| `simulation/redundancy_test.go` | One audit skips a row whose slot left its set meanwhile. | Accepted: other records already had that exemption, through their new revision. The final audit still reads the row. |
| `deleted-small-object-stays-on-disk` | It passes with `erasure_limit: 20s`. The assertion and its 60 s are unchanged. | Accepted as a test of that setting. With the default, the content still stays for up to 30 days. |
| `test/transfer/load_test.go` | Clients avoid an overloaded gateway in every measurement. | The figures assume a balancer that follows the health check, and are not comparable with earlier ones. |
| `.ci/steps.mk` | The new package `test/events` is left out of the race step. | No existing test is excluded. Its fault tests run only without the race detector. |

| As strict | Change |
|---|---|
| `TestTrimmedCursorContinuesInLogOrder` (`cf3d05e5`, `1e245e50`) | The workload now establishes and asserts its precondition, a trimmed cursor. The other assertions are unchanged. |
| `ffcda2c7` | It changes no test. |
| `test/movemodel` | Renames. The shared scheduler has the same draws and constants. |
| `cluster/{health,quorum}`, `extent/fetch`, `cli/bench`, `server/overload_test.go` | Delays replace flags, with the same assertions. `bf2beff4` deleted the test of the hard-disk limit, and `26b5ff51` restored it unchanged. One new test's delay follows that limit. |
| The older tests of `storage/scheduler` | The same limits. Slowness is asserted as an exact delay. |
| `test/load/burst_test.go` | Five times the load under the same limit |
| The rest of `test/simulation`, `test/faults` and `test/history` | Old seeds keep their workloads. Two mutations follow their code. The checker of locks tries one more date that a default retention may really have. |
| `api/s3api`, `access/policy` | Examples of unsupported features that are now supported were replaced or removed. |

The model also read the code of erasure, packs and the body cache, and found no sequence that loses data or gives a wrong answer. Before format version 5 they write only the empty directory `body-cache`, which commit `8726206` ignores.
One suspicion remains: `CollectGarbage` treats the shards of a key whose extent map it cannot read as referenced, so `skerry heal compact` could succeed without erasing them. Partitions of 20, 45 and 120 s did not cause that.

**A test that had lost its mutation.** With the deeper read queue, `TestAbandonedReadsDoNotDelayTheRecovery` passed without cancellation, and CI reported `load-cancellation` as missed. It now sends five times the abandoned reads
under the same limit. The recovery's p99 is then 45 to 53 ms, and 455 to 543 ms without cancellation, in five runs each.

## A fifth review

A model that wrote none of these commits read each one by itself: `6740d9ef`, and those after `11e8f062` that change a test, a checker or CI. None makes a test weaker.

| Commit | Change | Why it is as strict |
|---|---|---|
| `6740d9ef` | The simulation's checker starts a seen write later. | A shorter interval only removes orders, and the limits for late writes still use the real times. It removes no legal one: an ETag that is written once cannot be seen, replaced and seen again. |
| `419a8f77` | The checkers are limited by steps instead of real time. | The limit refuses further steps, so it cannot accept a history. An undecided one is still a violation. |
| `5f5892ca` | A seed has 600 s of CPU time and an hour of real time, instead of 600 s of real time. | The limits of the product are in virtual time, and unchanged. A hang still fails. The simulation no longer clears pools or weak pointers, which only seeds above 4 GiB did. |
| `d000fe07` | The trace omits addresses. | Only two lines lose them, and `verify` still compares all else. |
| `740e7721` | The tests of `api/s3api` run in virtual time, on an in-memory network. | Without whitespace, the diff changes no assertion about the product. All 13 mutations that these tests detect are still detected. They now use neither TCP nor several processors; `test/clients` and `test/faults` use both. |
| `7f1489c2` | Two tests of `cli/bench` run in virtual time. | The same assertions |
| `59ec8d46` | The fixture restarts the healer with its replica. | The server does the same. |
| `1df26faa`, `a3a2098c` | The tests on ext4 move to `test/ext4`, and CI has another order. | The same tests and steps run, and the race step lists the same packages. |
| `7b004bee` | A new test | It confirms the fourth review's suspicion about `CollectGarbage`, which this commit fixes. |

The gaps of the second review are still closed: its tests of `ErrNotFinalized` and of unsupported disks exist, and both of its scenarios pass with their controls and the real binaries.
The model also returned to two rows of the fourth review:

| Test | Now |
|---|---|
| `TestPackedMediumObjects` | The target of 1.3 seeks applies only up to 2 MiB. Since `05f050d3`, objects of 4 MiB have a limit of 1.8. One run measured 1.58, and 5.46 before packing. |
| `TestPacksAndVersionsUnderFaults` | Not restored. On an overloaded host without faults, `skerry heal compact` and the requests before it took 22 to 32 s, too near the harness's minute for a command. `cmd/skerry` tests the command line without faults, and it succeeded in all runs of [the upgrade check](final-upgrade-check.md). |

It then read the code and the tests of the last two fixes. Both only add tests, and each new test passed in 40 of 40 runs.

| Commit | Verdict |
|---|---|
| `d9161dd9` | Correct. Only a read that has already failed as unavailable skips the renewal of its authorization, so a revoked key can get 503 instead of 403, but no content. |
| `68eceac5` | Correct for existing sets. If `n - Q + m + 1` disks refuse a write, more than `m` of every lock quorum lack it, which is the test of `RecoverRevision`. A restarted disk adopts the state before it joins. With a parity of at most a quarter, nothing is sent. The test checks the wait and the disks' state, and does not reproduce the lost version. [The gap for a set that is added later](bugs/high-parity-recovered-outdated-deletion.md) is real by reading: `openScope` sends no fence, and a disk without the scope accepts tombstones. No test covers it. |

## A sixth review

Another model that wrote none of the code read `dbf3d9f7`, the fix of [a deletion in an added set](bugs/deletion-in-added-set-left-no-version.md), and `73dd0bbd`, and searched for similar paths.
Neither commit makes a test weaker: the second only makes the new test's move end, with the same assertions. The new test passed in 10 of 10 runs.

**The fix left one sequence that loses an object.** A test in virtual time reproduced it at `73dd0bbd` in 10 of 10 runs, and never without step 3:

1. A bucket's first PutBucketVersioning stalls in its second step, after `settleVersioning` has listed the sets and before it writes their scopes. A gateway learns `VersioningPreparing`.
2. Meanwhile a set joins, and a slot starts to move to it.
3. A conditional deletion of a key in that slot is refused. Its holder keeps the write lock, with the state that the source has exported.
4. The change returns without a scope in the added set. The gateway's next deletion uses that lock, and destroys the null version.

The model proposed the fix and read both of its commits, so that review is not independent of the proposal.

| Commit | Verdict |
|---|---|
| `938958ab` | It takes a new lock for each write under `VersioningPreparing` of a key that is not yet imported. The reproducer is now a test, and passed in 10 of 10 runs. The restructured `TestDeletionInAnAddedSetAddsAMarker` has the same cases and assertions. **The proposal was too broad:** the exact ticket of a PUT with extents never matched a new lock. After an interrupted PutBucketVersioning, a PUT of 2 MiB to a moving key failed as unavailable after 11 s. |
| `f7a7665f` | It limits the rule to deletions. That PUT then succeeded in 5 of 5 runs. `df59f868` adds the same sequence as a test, which passed in 3 of 3. By reading, a [late](../docs/protocol.md#late-writes) deletion of such a key in that state still gets 503, and a retry that is not late succeeds. |

The other paths were right. The tests ran once each, and are not in the repository.

| Path | Evidence |
|---|---|
| PUT, a copy onto its source, a conditional deletion and an expiry, as the first write of an added server in an added set | Each kept the null version. Both new versions had the default retention. |
| A change of tags and the removal of the null version, likewise | Neither added a version. |
| The removal of a locked current or noncurrent version that is still in the source | Refused |
| A deletion in a recreated bucket, by a gateway that knows the state of its predecessor | It obeyed the new bucket's state, with and without versioning. |
| DeleteObjects of an absent key in a set without a scope, while the set of the main record has no quorum | It failed as unavailable. `FindBucketInAnySet` does not remember the state from another set's scope, so a fast failure of that read could omit the marker of an absent key. |
| Completions of uploads, and speculative writes | By reading: a completion is a live write, which opens the scope first. No write to a moving slot is speculative. |
| Retiring sets, and event rules | By reading: a retiring set gets every change of a scope, and `ReadAccess` never takes rules from a set without an open one. |
| The reply of `ExportRecord` beside `8726206` | By reading: without versioning it has the same bytes in both directions. Versioning needs a finalized cluster, and that release stores zero in the bits of the mode. |
