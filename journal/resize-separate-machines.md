# Adding and retiring servers on separate machines

Status: current.

[Slot moves](slot-moves.md) had run only in the simulation and on one host, and `skerry cluster add --hosts` had never run to its end.
A model that wrote none of the code followed [the manual](../docs/layout.md) at commit 9020bee: 16 servers grow to 32, then the first 16 retire.

No data was lost and no answer was wrong. **The p99 target is missed: a move doubles the p99, and the limit is 1.5 times.**

## Method

Each server had its own virtual machine with 1 core, 4 GiB and two disk directories on one filesystem. The code was 12+4, with
encrypted disks and plain HTTP. The client had 4 cores. The network is a tunnel that uses the servers' cores, and processor speeds differ
by up to 2 times, so only the ratios are meaningful. Every figure is from one run. The first 16 servers kept their original `cluster.yaml`.

A temporary program on the AWS SDK for Go wrote and verified a *fixed data set* of 14,187 keys and 1.9 GB:

| Keys | Content |
|--:|---|
| 12,000 | 1 B to 128 KiB |
| 1,000 | 129 KiB to 2 MiB |
| 50 | Multipart objects of 6 to 24 MiB |
| 105 | Server-side copies of objects in the previous two rows |
| 32 | Open uploads of two parts, completed only after all moves |
| 1,000 | Deleted objects |

A verification compares every byte, the whole listing, the number of common prefixes and the list of uploads. It also tries every
access key on every running server: valid keys must work, and revoked ones must get 403.

## With pauses and power loss

A power loss kills the process without closing its connections and drops its unsynced writes. Servers restarted after 2 to 4 s.
The load was `checkhistory` at up to 250 requests/s, a loop of listings and reads of the fixed data set, and a loop that created and revoked access
keys. After the first minute, `skerry heal throttle --min 0.5` shortened the run.

| Change | Duration | Power losses | Other faults |
|---|--:|---|---|
| Add servers 16-31 | 283 s | All servers twice, the destination group twice, the source group, two single servers | Pauses: both movers 8 s, the source group 7 s, single servers 6 s and 12 s |
| Remove 0-15 | 278 s | All servers twice (once 2 s after the command), each group, one server | Pauses: both movers 8 s twice, one server 25 s. Servers 0-3 and 16-19 were down for the second half, handover included. |
| Add the first hosts again as 32-47, with three disks each; remove 16-31 while that move runs | 8 min | All servers, the destination group | SIGKILL of all servers on installing each of 14 layouts without a move, including the last four epochs |

| History | Operations | Keys | Result |
|---|--:|--:|---|
| Growth | 67,200 | 2,076 | Linearizable |
| Retirement | 68,152 | 1,828 | Linearizable |
| Across both | 116,261 | 4,476 | Linearizable |
| Third change | 74,931 | 2,490 | Linearizable |

Every key of each history was readable at its end. Except for the history across both changes, 4 servers of each group were down during that read.

| Verification of the fixed data set | Servers down | Access keys | Errors, retries |
|---|---|--:|---|
| Before the first move | 0-3 | 6 | 0, 0 |
| Growth 78% done, 10 s after a restart from power loss | 12-15, 28-31 | 49 | 0, 0 |
| After the growth | 4-7, 20-23 | 101 | 0, 0 |
| Retirement 53% to 69% done, 10 s after a restart from power loss | 0-3, 16-19 | 149 | 0, 0 |
| After the retirement and another power loss | 0-15, 28-31 | 194 | 0, 0 |
| After the third change and another power loss; again after completing the 32 uploads | 0-31, 40-43 | 326 | 0, 0 |

In the fifth row, servers 16-19 had also just returned from missing half of the retirement. `skerry status` said `unavailable` when
the verification began, and `degraded` once they had caught up.

During the changes, all 582 answered listings were exact and all 11,615 answered reads correct. Another 174 listings and 25 reads failed, none with a 4xx
status; that loop did not retry, and also chose servers that were down. No server logged a panic or an error-level message.
As documented, the growth waited while servers of the source were down, and the retirement did not.

## Without other faults

The cluster held the fixed data set and that of `skerry bench pipeline --keys 30000 --files 32 --file-size 32MiB`, which ran with
`--rate 500`. That used about half of the core of a sampled server. The throttle was the default. "Before" is the 40 s before the command.

| | Limit | Growth | Retirement |
|---|--:|--:|--:|
| Time until `cluster wait` returned | | 243 s | 278 s |
| Operations, those before included | | 152,279 | 168,756 |
| Failed, retried, wrong | 0 failed | 0, 0, 0 | 0, 0, 0 |
| p50 before, during | | 9.6, 11.8 ms | 12.9, 16.6 ms |
| p99 before, during | | 31.2, 65.5 ms | 47.6, 91.1 ms |
| **p99 ratio** | 1.5 | **2.1** | **1.9** |
| p99 ratio of each operation except LIST | 1.5 | 2.0 to 2.9 | 1.7 to 2.8 |
| p99 ratio of LIST, with only about 40 samples before | 1.5 | 8.4 | 6.5 |
| Longest time that a manifest was unwritable | 1.5 s | 0.21 s | 0.34 s |
| Slowest operation on any key | 1.5 s | 0.32 s | 0.43 s |
| Extent bytes written by the movers | | 1,219,098,400 | 1,651,390,720 |
| Imports per record that had to move, estimated from commit and record counts | 1.1 | 1.04 | 1.02 |

The two changes together must move every extent once. The objects and parts above 128 KiB total 2,870,489,120 bytes, which is exactly the sum of the two
columns (`skerry_extent_written_bytes_total`). No counter gives the inline bytes moved.

| CPU of all servers per operation, idle work included | After the change | New cluster on the same machines | Ratio |
|---|--:|--:|--:|
| 32 servers | 9.5 ms | 9.0 ms | 1.05 |
| 16 servers | 5.5 ms | 5.4 ms | 1.01 |

The first row starts 25 s after the growth, when the sources may still have been collecting extents. Its p99 was 47.6 ms, against 37.9 ms on the
new cluster. Against the latter, the retirement's p99 ratio is 2.4. In the second row, the p99s were 36.4 and 35.3 ms.

### Why the p99 doubles

A second growth ran under four throttle settings in turn, 47 s each. The p99 before it was 35.3 ms.

| Duty cycle | p99 | Ratio | LIST p50 | Objects left |
|---|--:|--:|--:|---|
| Default; eight samples on the movers were 0.12 to 1, mean 0.48 | 70.7 ms | 2.0 | 37 ms | Fall by about 60/s |
| 0.1, the default floor | 46.1 ms | 1.3 | 34 ms | Fall by about 6/s; constant in the last 23 s |
| 0.03 | 44.0 ms | 1.2 | 27 ms | Rise |
| 0.01 | 43.0 ms | 1.2 | 29 ms | Rise |

- The pacer does not hold a move at its floor, although the p99 is far above 1.14 times its earlier value. At the floor, the overall p99 meets the limit.
- Holding it there would not be enough. At the floor, the two movers together copied 11 to 17 objects/s, and the load added 11/s to the
  slots that had yet to move. Both the batch size and the share of time scale with the duty cycle, so the rate falls with its square.
  A rebuild's floor is 3,300 records/s.
- The p50 of LIST, otherwise 10 to 15 ms, is high at every setting. So the cause is the open move, not the copying.

## Other failures

| Observation | Assessment |
|---|---|
| At the first move, `cluster wait` printed `set 2 has 5 disks in service, below the write quorum of 12`, and again 6 s later while data moved at 4.7 MiB/s. The other cluster did the same, with 9 disks. | An outdated cause is displayed. Open. |
| With the source group paused, it printed `3,072 slots and about 0 objects left`. | An unknown count is displayed as 0. Open. |
| The estimate of objects left jumps for one sample, such as 9,589, 14,268, 9,360, and the ETA with it. | Open. |
| Adding a retired host without renaming its old entry fails with `address ... is already used by server0`. | Correct, but only the manual gives the remedy, which works. |
| Loading 32 files of 64 MiB exceeded the generator's 5 s timeout, before any move. | Not investigated; probably overload. The cluster was recreated, and loaded with 32 MiB files and `--timeout 60s`. |
| At 2,000 operations/s, the p50 was 40 ms before any move. | Taken as saturation, so the rate became 500. |
| The final read of the last history slowed down when the retired machines were deleted. | A mistake of the test: `checkhistory` waited 3 s for each silent endpoint. It finished within its timeout once the client had `unreachable` routes for them. |

Not tested: hard disks, TLS, a load balancer, a disk rebuild during a move, and a power loss within the handover itself, which got only SIGKILL.
The generator's final audit did not run, because each run was ended by a signal.
