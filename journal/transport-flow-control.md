# Sizing the send window

Status: current.

## Problem

On 16 machines, uploads ran at 0.13 to 0.43 times MinIO's rate, and a fixed window of 2 MiB doubled them. The [delay-based window](transport-priorities.md)
shrank whenever the round trip rose by 4 ms. Jitter does that by itself: with 10 ms of it, one connection carried 7 MB/s where TCP carried 113.

## Designs

| Design | Window | Commit |
|---|---|---|
| Delay | Grows while the lowest of four round trips is within 4 ms of the base | Until b476508 |
| Fixed | 2 MiB | 979d334, reverted in d981e08 |
| Budget | The receiver's highest total rate of 1 s, divided among its active senders, times the base round trip plus 10 ms | The same |
| Rate | The connection's highest delivery rate of 1 s, times the base round trip plus 5 ms | The same |
| **Final** | Rate with 300 ms and 4 ms, headroom for jitter, a limit that follows loss, and a retransmission timeout of 20 ms | 20ebece |

## Comparison

`test/linkload` on four-core virtual machines with BBR: one receiver, whose link is capped, reads shards of 1 MiB from 15 senders. Their tunnel has a round trip
of 2 ms and packets of 60,000 bytes. **Its CPU time limits it to about 5 Gbit/s, so no run filled 10.** Each cell is one run of 10 s:
MB/s; p99 of Small calls; p99.9 of Control calls, which is the class of lease refreshes, in ms. The rows come from three sets of machines.

| Link | Raw TCP | Delay | Fixed | Budget | Rate | **Final** |
|---|--:|---|---|---|---|---|
| 1 Gbit/s | 126 | 120; 13; 17 | 125; 274; 377 | 123; 31; 50 | 125; 32; 42 | 125; 39; 55 |
| + 10 ms of jitter | 126 | 96; 18; 23 | 124; 324; 401 | 124; 32; 40 | 116; 39; 48 | 124; 57; 77 |
| The same with one sender | 113 | 7; 22; 27 | 75; 33; 36 | 106; 40; 51 | 75; 26; 28 | 67; 51; 61 |
| + 0.1% loss | 125 | 109; 16; 23 | 124; 303; 422 | 121; 29; 39 | 125; 30; 47 | 124; 42; 58 |
| 10 Gbit/s | 589 | 545; 13; 20 | 675; 49; 122 | 569; 23; 44 | 594; 32; 71 | 670; 25; 137 |
| + 10 ms of jitter | 439 | 90; 26; 33 | 450; 113; 135 | 519; 53; 72 | 571; 32; 46 | 552; 48; 69 |
| + 0.1% loss | 602 | 311; 16; 21 | 498; 67; 135 | 559; 27; 91 | 550; 41; 72 | 523; 30; 47 |

**Every design that fills these links queues more than Delay did.** Where client transfers saturate a link, Final has two to three times its small-request p99.

We chose Rate over Budget after runs of 3 s, in which it had the shorter tail at 1 Gbit/s (36 against 61 ms). It also needs no new wire field and no state shared
between connections. The longer runs above came afterwards and do not confirm that: Budget is as good, and at 1 Gbit/s it is better than Final.
It was never run with the new upload path beside a starved server, which is the case that Final's headroom pays for. That comparison is the next step.

## Each part's own gain

**Headroom for jitter.** The first version of Rate (b476508) still uploaded only 863 MiB/s, against MinIO's 1,953, while one machine had lost half of its CPU time to
other tenants. A practically unlimited window gave 1,738 and 1,546. We infer that such a machine delays every round trip, so that no sample shows a high rate.
A queue drains gradually, but scheduling delay makes the round trip fall often and far, so the average fall now adds to the window.

| Bytes per ms of average fall | 64 MiB PUTs, MiB/s; two runs of 7 s | 10 Gbit/s with jitter, MB/s; three of 10 s | 1 Gbit/s, Small p99; one of 4 s |
|--:|---|---|--:|
| 0 | 1,069; 1,427 | 285; 322; 261 | 21 |
| **125,000** | 1,638; 1,618 | 511; 554; 553 | 23 |
| 400,000 | 1,600; 1,646 | | 103 |

With pauses between reads, that version took a queue that had drained for jitter, and the p99 rose from 17 to 84 ms. Falls across a pause no longer count,
and the cap went from 512 to 256 KiB. Together they gave 33 to 40 ms.

**A cautious window for healing.** Beside 200,000 locks and saturating healing streams, Final had a refresh p99.9 of 67 ms and Delay 34. We blamed the headroom,
but without it the result was 59 against 48 (single runs). With also the rate of the last 20 ms, three runs gave 37, 26 and 22 ms against 30, 44 and 34, at the same throughput.

**Loss.** Network namespaces on a busy host, MTU 1,500, 15 senders, and a router with `tbf rate 1gbit limit 128kb`. Single runs of 5 s at b476508; cells as above.

| Variant | CUBIC | BBR |
|---|---|---|
| Delay | 113; 184; 217 | 96; 549; 844 |
| Rate | 113; 240; 283 | 98; 606; 827 |
| Rate, halved above 2% of retransmitted bytes | 94; 102; 213 | 85; 205; 795 |
| Rate, `TCP_RTO_MIN_US` of 20 ms | 107; 83; 114 | 112; 77; 135 |
| **Both** | 113; 21; 29 | 104; 32; 100 |

**The drain** had never been measured, and we expected to delete it. Without it, the base round trip absorbs the queue. In the deterministic model of
`TestQueueDoesNotGrowDuringALongTransfer`, the longest wait in two minutes was 22.6 instead of 10.5 ms. It stays.

## What failed

- A target of 3 ms used only 60 to 74% of a path with a round trip of 10 to 12 ms, in virtual time.
- A rate lifetime of 200 ms used 59% of the model's 10 Gbit/s link with jitter. 300 ms is the shortest that we tried above 70%.
- A credit request whenever the window is full took that to 30 to 38%, probably because it splits the window into ever more small credits.

## Whole transfers

[The published table](second-format-results.md#large-transfers-on-16-machines) has the results. In one server's profile during PUTs, peer TLS and sockets took 35% of the CPU time, disk
writes with their encryption 33%, and MD5 13%. The tunnel used about as much again as the server. A quarter of the CPU time was idle, and the rate followed the worst
machine: 1,882, 1,636 and 1,274 MiB/s when it lost 0.4, 1.3 and 1.9 cores. Those runs re-encoded 0, 0 and 3 extents, and repaired 1.1 to 1.9 GB of shards.

Discarded runs: our script paused the server before the generators had checked the data set. No GET run of MinIO started, and one of Skerry's had only
40 clients (1,973 MiB/s). We repeated all six with other generator machines. Three early runs of `holdlocks` ended at a setup timeout that we had set too low.
