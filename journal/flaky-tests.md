# Flaky in-process tests

Status: current.

## Problem

CI failed in `TestBadSectorInCachedIndexIsRepairedOnline`, which had passed before. In a loop it failed 45 of 1,200 runs.
The wrong assumption was that a `synctest` bubble on one processor is deterministic. It fixes the clock, but not the order of
goroutines: `select`, map iteration, timer ties and preemption after 10 ms of real time all remain random.

## Method

Each test under `internal`, `cmd` and `test/{history,movemodel,simulation}` ran repeatedly on three 8-core machines, with 25 to 45
test processes on each, `-test.shuffle`, and `GOMAXPROCS` 2 (pinned to two cores), 8 or 32. Cheap and new tests got more runs.

| Build | Failures of `TestReadErrors` | Notes |
|---|---|---|
| Plain | 3 of 1,228 | |
| `-race` | 18 of 240 | It randomizes the run queue. About a tenth of the runs in the same time. |
| Runtime overlay, frequent preemption | 110 of 966 | It also found four failures that no other build did. |
| Runtime overlay, random run queue, and `SIGSTOP` for 50 to 700 ms about once a second | already fixed | For tests in real time. It found one failure. |

The overlay replaces `runtime/proc.go` through `go test -overlay`. It sets `randomizeScheduler = true`. For frequent
preemption it also sets `forcePreemptNS` to 100 µs and limits the sleep of `sysmon` to 150 µs.

## Causes

| Kind | Test | Failures | Cause | Fix |
|---|---|---|---|---|
| Product | `TestConcurrentShardsShareFlushes` | 3 of 179, preemption | A writer entered a `singleflight` call just after it had finished, and created a second container. | The call checks for a new container first. |
| Product | `TestSimulation`, seed 4 | 5 of 1,145 | A short log of only bad sectors was taken for an outage of the device, and was never repaired. | 9d7520f |
| Fault model | `TestBadSectorInCachedIndexIsRepairedOnline` | 45 of 1,200 | Only a write of 4,096 bytes cleared a bad sector. Pebble sometimes leaves a first table of 1,002 bytes. | A write to the end of the file clears it. The test damages every table. |
| Background work | `TestReadErrors` | above | The first read error starts a compaction, which meets the injected fault too. | The test postpones it. |
| Background work | `TestTornTailVersusDamage` | 1 of 82, preemption | The converter's first log entry could follow the test's entries. | The fixture waits for it. |
| Background work | `TestDeletedOrTruncatedFile` | 1 of 25 | The live directory had a table that the crash image lacked. | The test lists the image. |
| Background work | `TestFaultTakesDiskOffline` | seen once, preemption | An index call was in its 5 ms retry delay, which `synctest.Wait` does not outlast. | The test waits for the store's release. |
| Goroutine outlives its bubble | `TestModel` | seen once | `Close` does not wait for a directory listing, which was in an injected delay. | The clock advances by that delay. |
| Kernel | `TestAbandonedRangeStopsReading` | 1 of 15, pauses | Automatic socket buffers accepted 33 MiB. | A fixed receive buffer. |
| Real time | `TestIdleConnectionsDoNotLockOutClients` | 3 of 8, `-race` | A 16 MiB set-up upload had the 10 s timeout of the requests under test. | That upload has none. |
| Real time | `TestConsoleInChromium` | 1 of 5 at a load average of 300 | One of 8 disks lacked the tone `online`. By the code, one delayed call marks an idle disk as slow; the tone was not logged. | Each tone must equal the server's report. |
| Real time | `TestPausedEndpointIsEjectedAndReportedSeparately` | found by reading | A delay of 250 ms ejects the healthy endpoint. | Virtual time. |
| Real time | `TestTLSResponseIsOneSocketWrite` | 1 of 99, preemption | It counted 3 writes. That matches `net/http` replacing a connection whose write loop was 50 ms late. | One explicit connection. |
| Toolchain | Four files with `synctest.Test` | found by reading | The race detector can crash when two timers of a bubble fire at once. | `virtualtime.Test`. |

## Runs

There were 2.0 million runs of 736 tests over successive commits, 49,000 of them with `-race`. 342 tests ran at least 1,000 times, and 14
fewer than 100 times. The browser tests ran 107 times each. After 9d7520f, 8,466 further runs of single `go test` seeds of the
simulation all passed.

## What remains

- `TestConsoleInChromium` once got 503 for all 32 concurrent writes of one key, at a load average of 250 on 20 cores. That run took 72 s.
  A write that is delayed by 4.5 s is refused by design, but the cause was not logged. More than 12,000 such batches did not reproduce it.
- Every test that runs a cluster in real time fails if its process gets no processor for about 4.5 s during a write.
- Under plain `go test`, the simulation's seeds fix only the scenario, so each run explores new schedules and can find a new bug.
- Tests that cost seconds got tens to hundreds of runs. That does not show a failure rate below 1 in 1,000.
