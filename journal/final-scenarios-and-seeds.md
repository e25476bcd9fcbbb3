# All scenarios, and 3,000 new seeds

Status: current. CI runs a third of the scenarios, and always the same seeds. These runs led to three defects that it had missed.

## Scenarios

All 412 ran once, on one host that other tests shared. The first 348 ran at `7f1489c2`, 16 at a time, under a load average of up to 400. The 63 that need loop devices or an idle machine ran at `68eceac5`, on 6 or 7 cores each.

| First result | Count | Afterwards |
|---|--:|---|
| Passed | 355 | |
| Failed as [expected](../test/scenarios/expected_failures.toml) | 31 | |
| Passed unexpectedly | 1 | `write-at-start-of-move-leaves-set-without-tolerance` also did in each run of CI. Nobody has found out why, so it stays listed |
| Skipped | 4 | Three lack a Python package, and `cold-index` a block device |
| Timed out, or failed their set-up | 15 | 14 passed in one repetition with less load. The other is [a real defect](bugs/read-waited-for-outage-twice.md), which is fixed |
| Failed | 6 | Each passed in one repetition with less load |

Those six were `date-condition-starves-self-copy`, `restart-of-all-peers-delays-later-overwrites`, `steady-second-key-fails-writes`, `takeover-resumes-obsolete-scan`,
`absent-quota-coordinator-fails-other-set` and `second-key-fails-writes-under-load`. They had 503s or exceeded a limit in real time; none had a wrong answer or lost data.
The overload is the probable cause, but a repetition does not prove that. Running them beside other work was a mistake.

`pipeline-through-proxy-on-576-disks` ran at `f7a7665f`: 48 processes behind HAProxy, one of them paused and one disk rebuilt. Of 50,120 operations none failed or was wrong, the worst p99 was 45 ms, and the cluster ended `healthy`.

## Seeds

| Kind | First seed | Passed at `f7a7665f` | Other seeds at `7f1489c2`; `68eceac5` |
|---|--:|--:|--:|
| Plain | 100000 | 2,400 of 2,400 | |
| Versions | 3003000 | 299 of 300 | 397 of 400; 398 of 400 |
| Object lock | 6003000 | 148 of 150 | 297 of 300 |
| Packs | 9003000 | 80 of 80 | 150 of 150 |
| Packs and versions | 12003000 | 20 of 20 | 46 of 50 |
| Moves of machines | 2003000 | 30 of 30 | 40 of 40 |
| The same with versions | 5003000 | 20 of 20 | |

There are no new seeds with moves of slots: each takes 10 to 20 times as long, and CI's 64 pass.

- **One lost data:** 12001044, [with high parity](bugs/high-parity-recovered-outdated-deletion.md). Reading its fix led to [a loss in every geometry](bugs/deletion-in-added-set-left-no-version.md). Both are fixed.
- **Thirteen stayed `healing`.** Twelve have the list of 2 missed writes that [makes the status too cautious](bugs/moves-of-rows-keep-status-at-healing.md). Seed 12001023 does not: it packs every object after 1 ms and checkpoints after 8 keys. Its cause is unknown.
- **6003034 is a gap in the checker of object lock, which remains.** An unsigned release of a null version's hold was sent before the bucket had object lock, arrived 27 s later on an open connection, and undid a newer hold.
  That is a [hidden delay](../docs/guarantees.md#hidden-delays), which the checker permits elsewhere. For the null version it omits every change that was sent before the lock was enabled.
