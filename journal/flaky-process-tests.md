# Flaky tests of real processes

Status: current.

## Problem

`TestPipelineWithPausedServerAndReplacedDisk` had failed once at a load average of 270, and PUTs beside tombstone purges had got nine
503s at 240. Neither was diagnosed. The goal was less than one failure in 100 runs of all process tests together.

One run of the packages costs about 0.45 core-hours, and showing that rate takes 300 runs without a failure. That was out of reach,
so the runs were made harder instead: 3 to 28 runnable threads per core, where the tests of `.ci/run` showed fewer than 2.

## Failures

| Test | Cause | Change |
|---|---|---|
| `TestRandomFaults`, 1 of about 40 runs | `locate` reported a shard as `unknown`. It dropped a reply that came 200 ms after a write quorum, and one that preceded a purge. The log does not tell which happened; both reproduce in virtual time. | `Inspect` waits up to 2 s for every working disk, and ignores purges. 73 runs have passed since. |
| `TestPipelineWithPausedServerAndReplacedDisk` | In an open loop, each request that finds all connections busy starts a TLS handshake. With little CPU time the handshakes cause timeouts, and those cause more handshakes. | At most 64 requests in flight |
| `TestLocksSurviveSaturatedLinks`, once at 15 threads per core | 968 of 4,000 locks were taken again, although no lease expired and no grant was lost. That is one server's share, so gateways had probably selected other holders for its keys. | Each holder takes and reuses its own locks. |
| `TestPipelineBehindProxyDuringPauseAndRebuild`, once at 15 per core | Loading the data timed out, with 22 clusters running on a busy disk. | Data in tmpfs, and 8 parallel tests per package. The two were not measured separately. |
| Three tests in `compatibility` and one in `operations`, once at up to 28 per core | Requests took 10 to 20 s. | None |

The pipeline test on 2 cores beside busy loops, three runs each:

| Busy loops | Failed operations with 8,192 in flight | With 64 |
|--:|---|---|
| 32 | 2; 0; 0 | 0; 0; 0 |
| 64 | 1,683; 1,667; 1,707 | 0; 0; 0 |

A closed loop would also adapt to the machine. It was not used, because all its clients soon wait for the paused server, and the rebuild then runs without load.

Two changes came from reading alone. Test ports assumed an ephemeral range from 32768, and some machines start it at 16384. The console
test made keys contended once, although the counts decay within seconds.

## 503 beside a purge: not fixed

It reproduced in both runs on 2 cores beside busy loops, with 128 clients that create keys and `tombstone_age: 1s`: 8 and 30 PUTs
failed in 30 s. The logged error was "the record no longer lists the requests of the write's ticket". By the code:

1. The ticket of a new key starts at the purge floor.
2. The holder stalls for 150 ms, so the gateway resolves the write through another one.
3. Any purge in between raises the epoch, where an absent key's request list starts. The list no longer covers the ticket.

The outcome is then unknown, which the guarantees permit. It needs a stalled holder and a purge within one failover.

| Option | Why not |
|---|---|
| Each disk remembers the key hashes of an unbroken series of recent purges. The list of a key in none of them starts at the first epoch of the series. | About 70 lines and no format change, but an error in that state would apply a write twice. |
| Start tickets at the highest token of half a `tombstone_age` ago | It does nothing for a gateway that has not used the set lately, or for a write that outlasts `tombstone_age`. |

Neither was built.

## Injected delays

A temporary harness ran the packages that use processes, except `healing`, once in each of two modes. One delayed every start by
0.3 to 1.3 s and waited 1.5 s after every kill. The other stopped each server for 450 ms about every 8 s.

- The stops failed three tests for one reason: `status`, `locate` and `upgrade finalize` give up on a server that is silent for 300 ms.
  A longer timeout would break the tested rule that `status` answers within 1 s of a pause. **So such a stall can still fail a test.**
  Without injection it happened once, at 28 threads per core.
- Seven more tests failed within the same three minutes, in which other work saturated the machine and one log has a gap of 27 s.
  They were not repeated with injection.

## Runs

Counts are over several commits, and include the failures above.

| Package | Runs | Failed | Runs since the last fix, all passed |
|---|--:|--:|--:|
| `cluster` | 55 | 1 | 14 |
| `compatibility` | 33 | 1 | 10 |
| `faults` | 43 | 6 | 13 |
| `TestRandomFaults` alone | 79 | 1 | 60 |
| `healing` | 60 | 0 | 7 |
| `healing` with `-race` | 2 | 0 | 0 |
| `lagging` | 28 | 0 | 12 |
| `operations` | 42 | 1 | 14 |
| `clients` | 3 | 0 | 0 |
| Console | 6 | 0 | 0 |

Most runs of `operations` lacked MinIO, `mc` and rclone, and skipped the two tests that need them. The narrowest numeric margin seen is that of
`TestRebuildOfRecordsDeliversFloorRate`: 3,360 to 3,818 records/s in 347 runs, against a limit of 3,300. The slowest runs lose more
time around a poll than the 1 s of budget that the pacer saves, so a longer measurement might not pass. It was left unchanged.

## Mistakes

- The first guess was that CPU contention is the main risk in CI. The most frequent real failure was a race in `locate`.
- Moving the data out of `t.TempDir` reversed the order of two cleanups, and one test then failed every time. That accounts for four
  of the failures of `faults`. The change had been committed before that package had run with it.
