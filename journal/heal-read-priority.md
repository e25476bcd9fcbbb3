# Client reads beside a rebuild, and the last gaps in its rate

Status: current.

## Problem

At 2c3c5c8, with encryption on a quiet host, `test/harddisk/run fault` gave a worst p99 of 108, 84 and 85 ms at 51, 58 and 61 MB/s. The goal is
100 ms at 55 MB/s in every run. An idle rebuild gave 97 to 126 MB/s (goal: 140), and a sweep 108 MB/s (goal: 130).

## Method

A temporary build logged the class, caller, wait and service time of each scheduler call. *Busy* figures are single runs on a host with a load
average of 140 to 350, without encryption unless stated. *Quiet* ones come from an idle 32-core host, with encryption.

## The fault

| Busy; each change added to those above | Commit | Worst p99, ms | MB/s | Wait of a small read on a source, p50/p90, ms |
|---|---|--:|--:|--:|
| Start | | 91 | 57 | 24/43 |
| Small reads overtake other classes; the pass never drains | e8f79bd, 6e76c56 | 74 | 57 | 9/24 |
| Batches of 3.25 MiB that end between groups of parts | 0370b1c | 86; 77 | 56; 62 | 11/29; 10/26 |
| Reads overtake for 60 instead of 40 ms; a later build and older data | Not kept | 133 (ranges 98) | 53 | 9/23 |

- **Deadlines had made the scheduler a round robin.** A healing read was due 5 ms after the previous one, so a client read waited for a
  commit and a whole further healing read.
- **Removing the drain alone gained no rate.** It had halved the rate for 2 s in 20, but the sources were the limit. Each healing call alternates with
  a commit, and 6 of 24 calls a second read a single shard. Ending batches between groups halved those.
- The run with 86 ms had a third more small reads on every disk. A repeat with counters for hedges did not show that again.
- A lead of 60 ms also failed `TestNoClassStarvesUnderOverload`.

Quiet, the result was 89, 78 and 90 ms at 57, 56 and 59 MB/s. In the last run the target disk was 90% busy, so it is probably the limit: two batches per
flush cost three seeks, and it serves 24 reads a second. Larger flushes would lengthen those reads. Not tried: keeping client reads off that disk.

## An overload that did not end

In the first whole rebuild under load, the host stalled for seconds. From then on, every small read waited for its timeout of 5 s, and 27,613
requests failed in 55 s. In arrival order each read was late, so it was hedged by four more and retried by the client.
A disk now serves the newest read first while the oldest has waited for 200 ms (f5c7934). The next whole rebuild had a worst p99 of 73 ms, but no such stall,
so only the unit test shows the effect. Pausing all servers for 5 s without a rebuild did not reproduce the overload.
The first version of that test passed without the fix.

## Idle rebuild

| Change | Commit | MB/s |
|---|---|--:|
| Start, busy: without and with encryption | | 143, 134; 129 |
| Data is written during the previous flush; flushes of 64 MiB; 48 batches in flight. Busy | 2b2941b | 146 |
| 64 batches in flight. Quiet, all extents of a whole rebuild | 12a5db0 | 112 |
| The emulator touches its memory in advance. Quiet, the same measure | 0618dda | 138 |

**The wrong guess was that encryption cost CPU time.** Most of its effect was in the benchmark: the emulator stores a uniform block in one byte, but took a
page fault for each block of ciphertext while its modelled disk was idle. The last row is thus no gain of the product.

On tmpfs, 100,000 small objects were rebuilt at 29,000 to 34,000 a second, against 35,000 to 39,000 at 586ee3e (busy). The flag for a whole body made each disk's scan reply
differ, so all 16 were decoded. Without it (356d197), a second host with contended CPUs gave 42,000 to 43,000, against 22,000 to 30,000.
The first rebuild after loading is slower for both: 18,700 against 14,300.

## Sweep

| Change | Commit | MB/s |
|---|---|--:|
| The log is read once. Busy | 1d4113e | 114 |
| Verification overlaps reading; layouts in log order. Busy, encrypted, half as many extents | e126bf3 | 118 |
| Reads of the log end at block boundaries. Quiet | f0d319f | 131 |

Extents are verified at about 160 MB/s. A fifth of the time goes to multipart layouts, which each disk reads from four peers. The benchmark's files have
only 64 MiB, so larger ones would lower that share.

## Pacing

| Busy, no paused server | MB/s | Worst p99, ms |
|---|--:|--:|
| 200 requests/s, target disk latency 45 ms, 10 s | 63 | 54 |
| The same with 55 ms (6798266), 12 s | 79 | 61 |
| Peak load, two replaced disks: the rate of one of them | 14 | 80 |

The higher floor for two lost disks cannot be delivered at the peak: the disks were 92% busy, and each target reads the same shards separately. Why this
target got less than half of one rebuild's rate was not found.

On 48 machines, records were copied at 600 a second against a floor of 3,300. Reading a page, waiting for the pacer and draining before each poll were
sequential. They now overlap (23ac5ae), and a test requires the floor at a round trip of 100 ms. That test first failed at random, because the fixture's 64 KiB
segments cost two slow syncs each. On emulated disks at the peak, busy runs copied 1,200 to 2,800 records a second, so the floor is not shown there.

## Progress and ETA

Progress is now shown only once it is durable (ba202e3). It fell in none of these runs.

| Run | ETA over the truth, from 10% on | Note |
|---|--:|---|
| Idle rebuild, quiet | 0.49-1.65; 0.58-1.37 | Before and after 0618dda |
| Return of a killed server, busy | 0.15-0.90 | The last pass over the records was not counted; ee2ea11 counts it. Worst p99: 55 ms |
| The same afterwards, at a load average above 300 | 1.8-6.8 | The load ended before the healing did |
| Rebuild under load, at a load average above 300 | 0.85-3.3 | Likewise |

Later runs had 12 cores of a busy host to themselves, no encryption, and a load that outlasted the healing. One run each; progress never fell.

| ETA over the truth, from 10% on | Before | f713d5e |
|---|--:|--:|
| `loaded-rebuild` of 4 GiB (129 s), then of 3 GiB (108 s) | 0.45-1.54 | 0.85-1.50 |
| `return` (23 s, then 20 s) | 1.08-2.65 | 0.84-1.54 |

- The catch-up extrapolated from log bytes, and expected 94,000 records instead of 55,000. Peers now count the changes after a cursor, from a position
  that they keep for every 256th. A cursor from before a peer's restart still uses bytes.
- The rebuild was too optimistic only in its last 4 s, the pass over the records. A record with extents now counts twice there. That factor is fitted to this run.
- We expected the different speeds of records and extents to be the cause, and planned a rate for each. In the common unit they ran at 54 and 57 MB/s, so that was not built.

## Final runs

Three runs each, on 32-core hosts that ran nothing else, with encryption. Many changes lie between the two commits.

| Measure | 2c3c5c8 | 5e9fed6 |
|---|---|---|
| `cold`; `bulk`: worst p99, ms | 38, 35, 36; 46, 45, 45 | 32, 32, 31; 50, 47, 52 |
| `fault`: worst p99, ms; MB/s | 108, 84, 85; 51, 58, 61 | 72, 71, 70; 63, 62, 62 |
| Idle rebuild, MB/s | 97, 116, 126 | 151, 142, 153 |
| Sweep, MB/s | | 90, 89, 124 |
| Median read seeks: small GET, range, medium GET, download | 1.23, 1.15, 4.1, 8.3 | 1.09, 1.09, 3.7, 4.9 |
| Median write seeks: medium PUT, part, deletion | 23, 29, 3.6 | 8.1, 8.7, 1.5 |

The fault improved on the 78 to 90 ms above, and the cause was not isolated. The sweep missed its goal. These sweeps directly followed the fault, unlike the one of
131 MB/s, and the virtual CPUs waited far longer for their host. Neither was tested as the cause.

## Two rebuilds in one set

Each target preferred the other as a source, because a disk that refuses at once has the fewest calls outstanding. Each refusal also queued a single repair
on the refusing disk. A disk that lacks a shard is now the last choice for 30 s, and batches have 4.5 MiB. We found this by reading the code, and measured only both changes together.

| Busy host, peak load, one run each | MB/s of one target | Worst p99, ms |
|---|--:|--:|
| Before, no paused server | 14 | 80 |
| After, with a paused server | 29 | 154 |

**Their sum is still no higher than one rebuild's rate.** The 13 sources spent 45% of their time on the rebuilds, 30% on clients' reads and 19% on commits, so pacing has
nothing left to give. The remedy is to decode both shards from one read and send one to the other target. It was not built.

## The sweep again

A trace of one sweep of 3 GB (busy host, 108 MB/s) divided its 28 s into 3.8 for the log, 2.2 for comparing records, 4.2 for layouts and 17.5 for extents. The duty cycle
stayed at 1, also directly after the fault, so pacing was a wrong guess.

| Change | Effect, in single runs on a busy host |
|---|---|
| A layout comes from the disk that keeps its body, and reads of up to 16 KiB are cached | 165 instead of 398 seeks a disk; 2.6 instead of 4.2 s. The cache helps only sweeps that run on all disks at once |
| Aligned direct reads need no copy, and the remaining copy overlaps the next read | Not measured by itself |

Skipping the layout when a disk has as many shards as the object has parts was rejected: a stale shard of a repeated part could hide a missing one.

## Runs of dc9e6e3

[The published table](second-format-results.md#hard-disks) lists every run. The machine was otherwise idle, but its virtual CPUs waited for their host for 4% to 57% as long as they ran.

- One of seven faults with the default pacing and no flash collapsed, with 41% late timers and a HEAD p99 of 356 ms. The other six had 69 to 95 ms. The run left no trace, so a cause in the product is not ruled out.
  With the host's cores shared with other tests, an earlier fault had 295 ms at 41 MB/s and no failure.
- The benchmark ended with a broken pipe after its third fault on one data set, probably because an emulator ran out of memory. That lost the point at a duty cycle of 1
  and the third run of `costs`. A repeat of `costs` exceeded its timeout.
- A small GET cost 1.21 and 1.22 read seeks, against 1.05 to 1.14 at 5e9fed6. The cause is unknown. In one trace with 1.22, the reads were those of bodies and shards, not of background work.
- The run with 1.25 seeks for a deleted part and 5.3 for a download also had 2.3 read seeks per PUT, so background work was running. In a traced run, that was log compaction after the fault.

Three later runs of `fault` at a01cfcc gave 70, 73 and 79 ms at 62 to 63 MB/s, without a failed request. They had 30 cores of a host whose other 2 ran tests,
so they are not among the published figures.
