# Independent promise check

Status: current.

## Problem

The author of this check wrote none of the server before it. `docs/guarantees.md` lists what is promised and the test for each
promise. All runs below shared a 32-core host with other work, at a load average of 35 to 1,300, so the latencies are upper bounds.

## The checker

Porcupine's search is exponential in concurrent operations, and an unanswered write is concurrent with everything after it.

- Unanswered writes are kept in the model's state and applied only when an observation needs one. An acknowledged write that began
  4 s after the disconnection excludes them. Otherwise one abandoned DELETE would excuse any later false 404.
- Of the reads of one ETag, only the first to return and the last to begin are checked; they imply the others.

With both, the test with 300 clients on one key ran and checked 307,757 operations in 32 s.

## Random faults on real processes

Each run had 2 disks a server and 32 clients at up to 150 requests/s unless noted, with purges and garbage collection after 10 s and 2 s.
Every history was linearizable and no byte was wrong. Except in the first 12-minute run, every key was readable at the end
without `m` servers. The rows are in chronological order. No 30-minute run passed every audit.

| Servers | Filesystem | Seed | Minutes | Operations | Result |
|--:|---|--:|--:|--:|---|
| 8 | tmpfs | 102 | 8 | 73,198 | Passed |
| 16 | tmpfs | 101 | 30 | 262,100 | Failed one shard audit: finding 2 |
| 16 | tmpfs | 103 | 10 | 82,291 | Failed one shard audit: finding 2 |
| 8 | ext4 | 104 | 10 | 87,635 | Passed |
| 16 | tmpfs | 101 | 30 | 263,884 | Failed one shard audit: finding 5 |
| 4 | tmpfs | 105 | 8 | 289,860 | At 800/s. Failed one shard audit: finding 5 |
| 8 | tmpfs | 106 | 7 | 25,654 | At 60/s, servers built with `-race`. Passed, without a data race |
| 4 | tmpfs | 105 | 12 | 515,694 | At 800/s. Failed the final read: an error of the test, see below |
| 4 | tmpfs | 105 | 13 | 566,632 | At 800/s, commit 04af967. Passed |
| 16 | tmpfs | 101 | 14 | 131,549 | Commit 04af967. Passed |
| 16 | tmpfs | 107 | 10 | 162,750 | At 300/s, commit e123cc7. Failed the shard audit for one key: finding 6 |
| 8 | tmpfs | 211 | 8 | 82,806 | Commit a61029d. Passed |
| 16 | tmpfs | 107 | 10 | 166,714 | At 300/s, commit a61029d. Passed |

The test's error: it copied a corrupted disk, later rolled back to that copy, and stopped `m` other servers without a sweep. That exceeds the
fault model, and the 503 answers were correct. Such a rollback now counts as corruption. A second model reviewed the correction.

With 300 clients incrementing one manifest while its holder was paused and killed, the counter equalled the acknowledged increments.
The longest gap between two increments was 324 ms on 8 servers (2 s pauses) and 516 ms on 16 servers (12 s pauses).

## Findings

1. **A transient read error disabled a set permanently.** After 2 s of EIO on six of eight disks, each reopened, took the error for lost
   records, and deleted its replica state. More than `m` disks without state never rejoin. A read error now fails only that attempt to
   open. The cost: a disk with a bad sector in its log's tail stays offline until it is replaced.
2. **`skerry locate` showed intact shards as unknown.** Both audit failures came about 10 s after a restart, when a purge was due. A purge
   invalidates earlier replies. `TestInspectReportsEveryDiskDuringPurge` reproduces that, and the inspection is now repeated.
3. **A creation without a token could overwrite a newer write of the same batch.** Found by review before it was committed.
4. **Five of the nine lagging-peer scenarios failed.** The table has the p99 through healthy servers, in virtual time, with 8 servers.
   With the three changes, all nine are within 1.5 times normal. The changes were measured only together.
5. **A completed sweep left index damage undetected.** Disks went offline on damaged index blocks seconds after `healthy`. The sweep read only
   live record rows, through the block cache. It now verifies every table file.
6. **`healthy` was reported while two of 16 disks lacked a write.** The write had its quorum and was one of the clients' last. Disks learn
   that a peer missed a write only from its commit mark, up to 1 s later. `TestHealthyCoversWriteThatWasJustMissed` reproduces that. Counting
   unmarked writes as missed would keep a busy cluster from ever being `healthy`, so a status request now waits for the marks of the writes
   that preceded it. Why the two disks missed the write is unknown.

| Fault | Operation | Normal | With the fault | Cause | Change |
|---|---|--:|--:|---|---|
| Pauses of 150 ms in every 500 | GET | 1.5 ms | 131 ms | Stalls under 250 ms were never detected | Three stalls mark a peer as stuttering |
| Pauses of 500 ms in every 1,000 | GET | 1.5 ms | 201 ms | Three pongs restored a peer | The same |
| Flapping link | GET | 1.5 ms | 24 ms | As above and below | |
| Two cut links | GET | 1.5 ms | 5.6 ms | Two holders revoked each other's lock | The second choice relays to the first |
| Disk 1 s slower | Range | 6.2 ms | 16 ms | The hedge cancelled the read before the stall timeout | Two lost hedges mark a disk as slow |

Two cases outside the default parameters still fail:

- `-faults.seed 3`, two cut links: GET has a p99 of 15 ms. The probable cause is that the relay cannot help a key whose second choice
  is also cut off. Servers would have to tell each other whom they can reach.
- `-faults.servers 16`, slow disk: ranges have a p99 of 17 ms. At the test's rate, a gateway needs about 10 s for two reads of that disk.

The first version of the lagging-peer test had two errors, which were corrected with its limits unchanged. It delayed index reads, but took
its baseline before the first checkpoint, so HEAD took 5 ms instead of 1.5 ms even without a fault. And it sent requests to the delayed server
while bytes with the old delay were still in flight. The final review below covers both corrections.

## Locks beside healing streams

| Servers | Link | Saturation | Locks | Heal MB/s | Expiries | Reacquired | Refresh p99 | p99.9 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 48 | Loopback | 8 s | 200,004 | 6,643 | 0 | 0 | 39 ms | 57 ms |
| 4 | 1 Gbit/s, shared | 15 s | 20,002 | 127 | 0 | 0 | 7.9 ms | 32 ms |
| 4, without priorities or window | 1 Gbit/s, shared | 15 s | 20,002 | 125 | 32 | 19,607 | 955 ms | 998 ms |

The 48 servers sent 9,212 refreshes/s without locks and 9,205 with them. Neither run met the p99.9 of 25 ms. The 48 servers had 46 ms on idle
links, and with 4 servers p99.9 is the maximum. That target needs separate machines and the full 10 minutes.

## The tests can fail

| Temporarily removed | Caught by |
|---|---|
| The gateway's check for a disconnected client | `TestResumedServerAppliesNoWriteOfDepartedClients/gateway` |
| Write authorization | The same test, `/holder` |
| Read validation | `TestManifestIncrements...` and `TestRequestsWithoutQuorum...`, but not the short `TestRandomFaults` |
| The checksum of inline shards | `TestReadRepairsCorruptShard` |

## Final review of commit a61029d

Another model, not a person, did this review and the two random-fault runs of that commit, once each. A seed does not determine the timing,
so the pass of seed 107 alone does not prove the fix. The experiments below used `go test -overlay` and are not committed.

**P1 to P5.** `docs/guarantees.md` states all five, and every test that it names exists. Its "`healthy` only afterwards" is too strong:

**Open: finding 6 is only partly fixed.** `putRecord` settles an unmarked write when a newer version arrives, without recording a lagging
peer. `AwaitMarks` then returns, although the newer version is unmarked. To reproduce it, overwrite the key from a goroutine 50 ms after the
write in `TestHealthyCoversWriteThatWasJustMissed`. The state was `healthy` after 55 ms while one disk had neither version, in 3 of 3 runs.
By the code, only the status is wrong, until the newer mark arrives. The commit removed the caveat for this from `docs/guarantees.md`; it
should be restored. Status requests and metrics scrapes can now also wait 1.1 s for marks.

The regression test itself failed at a61029d in 5 of 5 runs: it never restored the link, so the state stayed `healing`. Its version in e45addb
passes, and fails without `AwaitMarks`.

**`TestLaggingPeers`.** Both corrections are valid, and both limits are enforced. All nine scenarios passed with the default parameters:
the largest p99 ratio was 1.25 and the slowest request took 608 ms.

- Index reads without a delay keep the baseline low, so the ratio is no looser, and the slow disk still delays them. The test does not
  cover an index outside the page cache.
- Requests through the other servers still count against 1.5 s while the delayed bytes arrive. Only the delayed server gets none, and the
  objective excludes it. Without this correction, a creation through that server takes 2.96 s in `late grants`.
- Independently of the corrections, the ratio excludes the fault's first 5 s and both endpoints of a cut link, and each p99 has
  only about 150 to 250 samples.

## Range locks, slot moves and flash

A second model that wrote none of this code checked commits 2b2941b to 73f0a86. It ran about 3,900 simulation seeds without moves and 580 with, 20 minutes of
random faults on 16 servers (138,554 operations), and real processes with flash and with a growth, a `disk copy` and a retirement.

| Finding | State |
|---|---|
| An evicted key's speculative write replaced a later acknowledged one | Fixed in 6e39cbc |
| Probing only four log segments stopped the sweep and compaction for good | Fixed in 8819dd9 |
| One bad sector in `log/flash` kept a disk failed | Fixed in 36f5924 |
| An older hard-disk image beside current flash is `healthy` without its shards | [Fixed](disk-flash.md#an-image-from-after-the-last-checkpoint) |
| A running disk whose whole log of two blocks is unreadable stays `healthy`, with a stuck sweep | [Fixed](status-healthy.md#work-that-cannot-advance); 1 seed in 4,500 |
| The simulation's durability audit now accepts a higher version without comparing its ETag (1877434) | Fixed in 98d7beb |

## Check of commit dc9e6e3

A model that wrote none of the product read the new code, ran these checks, and labelled the results.

| Run | Result |
|---|---|
| 10,002 simulation seeds: 9,000 plain, 600 with slot moves, 402 with hardware moves | **4 plain seeds failed**, as listed below |
| 5,637 new seeds on e022ae5, after two fixes: 5,310, 217 and 110 of those kinds | All passed |
| `TestRandomFaults`, 16 servers, 30 minutes, seed 1801 | Passed with 249,082 operations |
| `checkhistory`, 16 virtual machines (3 with flash), 18 minutes | Passed with 292,740 operations |

The last run had 25 power losses of all machines, 10 of them during a partition, and 5 of one machine. Each discarded unsynced writes.
It also had 28 partitions and 16 pauses. After the last power loss, 4 servers stayed off while every key was read.

| Finding | State |
|---|---|
| **Lost objects.** Deleting absent lifecycle rules wrote nothing. An earlier, failed write of rules was then recovered, and expired the bucket's objects. | Fixed in e432f94; `TestFailedLifecycleWriteDoesNotOutliveLaterDeletion` |
| **Late overwrite**, seed 731863. A gateway was frozen before its first clock exchange. Its first peer's wall clock was behind, which concealed the freeze. | Fixed in c12048e |
| **Late overwrite**, seed 733625. After such a freeze, a gateway forwarded a write 19 ms before `detectEarlyFreeze` ran. It replaced one that began 8 s later. | Fixed in a01cfcc |
| 503 in a failover, seed 730429. A holder discarded a request list as abandoned by its own wall clock. | Fixed in b24e05f |
| 503 with `m` servers down, seed 731762. `assignContainerID` does not retry `ErrBusy`, so a brief backlog of the log fails a shard. | Fixed in 8ef36e8 |
| A set without quorum fails a bucket's first write to an added set, if it stores the bucket's record. | Documented in c65171a, with four other corrections of the guarantees |

`ConvertToPeerTime` accepted a peer's first sample, whereas `detectEarlyFreeze` waited for one with an echo. It now returns an expired deadline until that
check has run. We also considered refusing every write that arrives before the first contact, which needs no wall clock. Clients that wait in the
listen backlog of a starting server would then get 503 at every restart. The last two fixes have directed tests, but the check was not repeated after them.

Three suspicions come from reading only, and have no test:

- A DELETE may commit the request ID of a recovered PUT after DeleteBucket. No object remains.
- A failed deletion by a lifecycle rule may become visible after the rule is removed.
- A machine that was frozen with its clock may accept a revoked access key for up to 3 s after it resumes.

The tests that changed from 8c1f784 to e022ae5 are as strict as before, except for these:

| Test | Difference |
|---|---|
| `TestDiskRecoversFromStallDespiteRetries` (c3e8e53) | Permits 4,000 late reads instead of 600. `TestLateReadsDoNotSustainAnOverload` now covers hedges. |
| `TestPipelineWithPausedServerAndReplacedDisk` (1a159bb) | Sends at most 64 concurrent requests, after it failed on overloaded processors. |
| `TestLocksSurviveSaturatedLinks` (1581595) | Reuses a write lock by a read, not by a second PUT. |
| `TestConsoleInChromium` | Repeats its burst of PUTs until the contended keys are displayed, and accepts a disk that the server reports as slow. |
| The simulation (e9da4f3) | After bit rot, finalizing may fail for lack of a disk. It must succeed once the cluster is healthy. |
| Most process tests | Store their data in tmpfs if it has room, so they no longer exercise ext4 or slow fsyncs. |
