# Checking late, refused and unanswered writes

Status: current.

## Problem

The random fault tests passed while directed scenarios lost acknowledged data. They had three gaps:

- A request reached its gateway as soon as it was sent, so only a server could delay it.
- 507 and most 4xx counted as unknown outcomes, and hardly ever were more than `m` disks full.
- An unknown write could become visible at any later time.

The checks were written from the promises, before their author had read the [fixes](send-time.md).

## Decisions

**The simulation classifies errors by their HTTP status.** It had its own list of definite refusals, which lacked 507 and
`NoSuchUpload`. It now asks the table that the S3 handler uses, so a new 4xx is checked without a change of the test.

**Each write gets its own limit** (`test/simulation/limits_test.go`): 5 s after it was sent, plus the amount by which its client's
clock is ahead, plus the clock error of a majority of the servers. The limit is never later than 5 s after its delivery, which is
what was checked before. Turning the check off in seeds with wrong clocks would have turned it off in three seeds of four.

Two identical requests that were signed within 5 s have only the limit from their delivery. If both are delayed, the second
looks like the retry of a client with a wrong clock. The product has this exception too.

**Finality is checked in declared periods.** The faults of most seeds last 5 to 10 s, so measuring the quorum continuously would
rarely find 15 s. One schedule and 30% of the seeds with `n ≥ 4m` wait for 15 s, and verify that a write quorum votes throughout.

**A link outage is a TCP relay that stops reading** (`test/cluster/link.go`). The kernel keeps the backlog, and the FIN stays behind
it. This needs no privileges, unlike a packet filter.

## Results on the code before the fixes

| Check | Result |
|---|---|
| `clientLinkOutage`, 40 seeds | 8 report `reordering` |
| `fullSet`, 40 seeds | 38 report `linearizability` |
| `returningFailedWrite`, 24 seeds | 2 report `finality` |
| `TestWriteDelayedByALinkOutageDoesNotReplaceANewerOne` | 6 of 16 keys lost their newer version, all behind a proxy that hides the disconnection |
| `TestWriteRefusedByAFullSetNeverApplies` | 16 of the 16 keys that were written to full disks have a wrong history |
| `TestRandomFaults` | 105 violations |

The link outage of `TestPipelineBehindProxyDuringPauseAndRebuild` did not fail there in one run: with `abortonclose`, the
disconnection canceled the writes in time.

Each of the 21 mutations in `cmd/mutate/latewrites.go` is detected: 9 by the simulation and 12 by a Go test. `earliest-set-time`
took 107 seeds, and the others at most 12. After later fixes it took over 2,300 of the 4,000 permitted, so a Go test now detects it.
`stall-before-authentication` was once missed: whether the comparison of times refused its test's write anyway depended on the next clock sample. Its test now has an unchanged key.

## What failed

- The first `returningFailedWrite` found nothing in 40 seeds. It cut the links before the mark of the previous version had
  arrived. The next read therefore rewrote that version, which superseded the failed write.
- One seed got 507 half a second after the state was `healthy`. A holder believes a report of a full disk for 1.25 s, so
  that fault now counts as active for 3 s longer.
- Four older mutations were no longer detected in 600 seeds. Recovery now skips a version on one disk, which concealed `partition-fence`.
  The gateway now refuses most late writes itself, which concealed `late-write-predecessor`. Both schedules were extended to the cases
  in which those rules still decide. `request-age` caused a panic instead of a violation, and `catch-up-before-voting` got a schedule.

## A cluster that stayed `healing`

Seed 2500259 had once stayed `healing` for 2 minutes with idle disks. It does not replay, so it was run about 170 times with different
memory limits, and failed once. Reading the code of the cursors had found nothing, because nothing was stuck: the
seed moves slots about once a second and purges after 1 ms, and each of its status queries failed by itself.

A status query asks the peers for the recent writes that no mark or cursor has confirmed. Once a move or a purge had removed such a
write, every disk reported every other as lagging. A disk now asks only for the writes that it still holds.

| Status queries during 30 s of that seed, without faults | Total | Whole set lagging | `healthy` |
|---|--:|--:|--:|
| Before | 38 | 16 | 8 |
| After | 42 | 0 | 23 |

Seed 2500168 failed in the test's own operator, which took the zeros of a pre-written segment for a readable log.

## Results on the code with the fixes

About 4,600 seeds ran on intermediate commits. Five failed: the late 507 above, three with a bug of the finality check, and one
with a deadlock in Pebble's in-memory filesystem. Reading the rules found three cases that the guarantees overstated: a pause of
up to 2 s in a body, which now counts from 1 s, and the two exceptions for identical requests and for a paused gateway's open connection.

No run below found a violation. They shared a 32-core host with other work.

| Commit | Simulation seeds | `TestRandomFaults` |
|---|---|---|
| e8ace02 | 700 plain, 100 each of `clientLinkOutage`, `skewedClient`, `fullSet` and `returningFailedWrite`, 120 with hardware moves, 60 with slot moves | Seed 71 on 8 servers, 72 and 73 on 16: 63,180 operations |
| 091eeeb | 500 plain, 80 with hardware moves, 40 with slot moves | Seed 81 on 8 servers, 82 on 16: 17,061 operations |

The pipeline ran on e8ace02 with 48 servers of 12 disks behind `packaging/haproxy.cfg`, without TLS, at 5,000 operations/s for 38 s.
One server was paused and the link of half of the clients was down for 30 s, while a disk was rebuilt. There was no wrong answer, and
the state was `healthy` 39 s after the replacement. 14 of the 2,240 operations that the report lists as `caught` failed, and none of the
other 187,856. Their p99 of 2.9 s was measured at a load average of about 90, and says little about the product.
An earlier run at a load average of about 130 also had no wrong answer and ended healthy, but 27% of its operations failed.
