# Faults that the generators lacked

Status: current.

## Problem

24,000 simulation seeds and `TestRandomFaults` passed on 586ee3e, where directed tests then found an old write replacing a newer
one behind a proxy, a rebuild stopped by one sector, and a set that never recovered after a purge. The generators could not
produce these states: every client timeout canceled its request, `faultfs` failed whole files, the geometries 8/3 and 12/4
did not occur, and every server was back before liveness was checked.

## The bound on late writes

Linearizability lets an unanswered write apply at any later time, so both checkers have the bound as a rule of the model.
An illegal history is checked again without the rule, which tells `reordering` from `linearizability`. The limit of 5 s is
repeated in the tests, so that raising the product's constant fails them.

A real client knows when its last byte reached the server only if the body fits the socket's receive buffer. `test/history`
therefore applies the 5 s rule to bodies up to 32 KiB, and the older rule (4 s after the disconnection) to all.

## Disk and clock faults in real processes

| Option | Result |
|---|---|
| A switch in the product | Rejected without a trial: fault injection would ship to users. |
| FUSE or device-mapper | Not tried: they need privileges, and do nothing for clocks. |
| Time namespaces, libfaketime | Not tried: the first has no wall clock offset, and Go does not call libc. |
| A build overlay that wraps `vfs.Default` and patches `time.Now` | Chosen. Its first build recompiles most of the standard library, about 55 s on a busy machine. |

Timers keep the system's clock during a freeze, so they fire early. The simulation models that exactly.

## A server restored with its memory

Go cannot copy a process. The simulation pauses one, runs a second on a copy of its disks, crashes that, and resumes the first
with the old disks. This covers a snapshot that is restored after a reboot. It does not cover one process that runs twice from
the same state.

## Defects found

| Defect | Found by |
|---|---|
| A slow PUT replaced a DELETE that began 7 s after it: the tombstone was purged, and a late write could replace "no version". | `slowWrite`; seed 1081 on 3f673f1 |
| Peers revealed one freeze of 6 s in two steps, 51 ms apart. As two stalls, they allowed for a shorter retransmission delay, and a retransmitted PUT counted as new. | `stalledGateway`; seed 937 on e8f9f17 |
| After a shortage of descriptors, an offline store's error matched `ErrBusy`. A retry loop never ended, and the server could not stop. | Seeds 239 and 1041, of the first 960 |
| Two unreadable sectors kept a disk with one log segment out of service, because the test for a dead device read only the first and last block. | Reading the cause of seed 220 |

On real processes, 586ee3e applies 10 of 10 abandoned writes behind HAProxy (five kinds, on new and reused connections), and
fails the restart after a purge with 16/4, 12/4 and 8/3.

## Wrong guesses

- **Every disk with bad sectors heals by itself.** In a young cluster a few sectors are the whole log, which no server can tell
  from a dead device. The simulation now replaces a disk if every sector of its log is unreadable, and no other.
- **HAProxy with TLS to the servers shows the late write.** It does so only on reused connections: the handshake with a paused
  server times out, and the request goes elsewhere. The test uses plain HTTP.
- **A count of successful finalizations shows that version 1 is covered.** The scenario's format version never reached the
  configuration, and finalizing a cluster at version 2 succeeds too. The first 2,960 seeds all ran at version 2; a run now asserts its version.
- **The build cache misses when an overlay file moves.** It is keyed by content; the slow builds followed rebases.

## The main job

`TestPipelineBehindProxyDuringPauseAndRebuild` on 87c9b07, with 48 x 12 processes on tmpfs, 100,000 indexes, 5,000 operations/s,
a pause of 30 s, and bad sectors on 3 sources. The machine had 32 cores and was busy with other tests, so the latency is only indicative.

| Operations | Failed | Wrong | Abandoned writes applied | Reads of a bad sector | Worst p99 | Longest time unwritable |
|--:|--:|--:|--:|--:|--:|--:|
| 189,958 | 0 | 0 | 0 of 10 | 439 | 31 ms | 0.31 s |

The cluster was healthy at the first check, 7 s after the resume.

Three later runs also passed, without a failed operation, a wrong answer or an undone write:

| Commit | Cores | Operations | Reads of a bad sector | Worst p99 | Longest time unwritable | Running servers that HAProxy withdrew |
|---|---|--:|--:|--:|--:|--:|
| 0bf58cd | 20, at a load average above 500 | 189,773 | 492 | 162 ms | 5.1 s | 13 |
| 0bf58cd | The same | 190,167 | 468 | 3,572 ms | 8.4 s | 19 |
| 79a6ffe | 12 without other work | 190,426 | 810 | 303 ms | 2.1 s | 0 |

The last run was made to tell whether the health checks had timed out because of the host's load. It indicates that they had.

## An intermittent failure of TestLaggingPeers

Twice a write's p99 during the fault was 1.51 and 1.56 times its baseline, against the limit of 1.5. The test used the 64 KiB
log segments of `testnode`, 1/128 of the default. All disks receive the same bytes, so they start new segments together. In
8 runs each of two scenarios, the p99 of writes was 9.2 to 13.9 ms with 64 KiB segments, and 8.9 to 9.9 ms with 1 MiB. The test
now uses 1 MiB. Its limits, load and seed are unchanged, and the lower baseline lowers the permitted latency.

The larger segments exposed a defect in about one run of three of `slow disk`. A hedged round reported its whole duration to the
estimator of the hedge delay, so one slow disk raised that delay from 10 ms to its limit of 750 ms in under 3 s.
