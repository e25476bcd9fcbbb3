# Tests that depend on getting a processor

Status: current.

## Problem

Two tests of `internal/api/s3api` got a 503 within 2 s of each other in CI's step `race`: a write was refused as late, and a lock's token was fenced.
Both answers are right for a server that stalls. The package ran its clusters in real time, and up to 32 of them at once in one process with the race detector.

## Reproduction

One harness stopped a test's process group for 1 to 4 s at random. Another ran the race build on two busy cores with `GOMAXPROCS=32`.

| `s3api` | Real time | Virtual time |
|---|---|---|
| A pause about every 3 s | 2 of 2 runs failed, with 3 tests and 1 | 121 tests passed 5 times each; the run was ended before the rest |
| Two busy cores, race detector | 32 of the 40 parallel tests failed | All 130 passed |
| Repetitions on a machine at a load of 200 to 400 | | 3,750 test runs passed, and 837 with the race detector |

The pauses gave 503s in other tests than CI's two. Those two alone passed 25 runs each under 46 pauses, presumably because they spend most of their time on the start of the cluster.
On two cores the clusters did not even become healthy. So the dependence on real time is shown, but not CI's exact stall.

## Options

| Option | Result |
|---|---|
| Fewer parallel tests | Not built. A stall becomes rarer, but still fails a test. |
| Retry a 503 | Not built. It would hide the refusals that the tests check. |
| Virtual time, with HTTP over `memnet` | Chosen. No assertion changed, and the 13 mutations that these tests detect are still detected. The kernel's part (arrival times, disconnections) stays with the tests of `httpserver` and of real processes. |

The conversion had four traps.

- `RefuseUnlessRetry` slept inside a `sync.Once`. The other keys of a `DeleteObjects` waited for its mutex, which stops virtual time. It now uses `worker.Once` (45caef9e).
- A bubble starts at midnight of 2000-01-01. A retention until 2020 is then valid, and a time without a fraction tests no rounding. The fixture first sleeps until an odd time in 2026.
- Without a delay on the link, consecutive requests have the same time. It is 1 ms.
- An idle connection to the OIDC issuer's real socket would stop the clock, so that issuer closes each one.

## The other packages

A script listed the tests that reach a timer, a socket or a cluster outside a bubble. Their packages then ran under the same pauses.

| Tests | Under pauses | Change |
|---|---|---|
| Two of `cli/bench` with a cluster in the process | Passed once | Virtual time |
| Seven of `storage/disk` on ext4, with timeouts of 5 to 60 s | Passed twice with the race detector | They ran under `nice`, and in CI under `SCHED_IDLE`, where [one has timed out](ci-schedule.md). They are now `test/ext4`, at the normal priority. |
| The console in Chromium | Passed once, and `TestConsoleInChromium` 4 of 4 times with the race detector | None. A browser needs real time. |
| `cmd/skerry`, `httpserver`, `transport`, `test/permissions`, `test/systemd` | Passed once | None |

A few passes under pauses do not show independence, as the two tests of CI prove. These tests, and those of [real processes](flaky-process-tests.md), can still fail after a stall of seconds.

## The schedule

A sample of the run queues every 5 s showed 10 to 119 runnable threads of normal priority on 32 cores while `open-bug-scenarios` ran, and 9 to 71 during `race`. The two steps used to start together.
The scenarios now follow `race`, in the last minutes, when cores are free. To make room, `race` starts its four slowest packages first. The effect on the duration was not measured.

A run uses about 42,700 CPU seconds, which take 32 cores 22 minutes, so no order reaches 20. More parallel tests of `test/healing` might save the last 3 minutes, but their memory was not measured.
