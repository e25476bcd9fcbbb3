# Latency and faults on separate machines

Status: current.

## Problem

The first run on 48 four-core machines held 40,000/s, but with a median of 53 ms and a worst p99 of 352 ms against a goal of 50.
Machines were 68% busy, half of that in the kernel, with one core for the network tunnel. On some, stolen time was 50-90% of
busy time.

## Wrong guesses

- **The disks.** Each appending fsync took 2.2 ms on that journaled loop device. On tmpfs the worst p99 was still 254 ms.
- **BBR.** CUBIC gave 283 ms on tmpfs. Later, small peaks every 10 s looked like BBR's probing, so the final runs use CUBIC; they
  were no faster.
- **Our flush delay.** Flushing at once was worse: 623 ms.

## The bottleneck

Round trips between servers take 3.7 ms when idle and 6 to 33 ms at this load, depending on the peer's host. A read needs three
in sequence, a DELETE five, and GET plus `If-Match` PUT six or seven. An empty HTTP request has a p99 of 17 to 33 ms, and the
worst p99 was 88 ms at a tenth of the load. Seven such round trips do not fit in 50 ms.

## Attempts

A second set of machines, 30,000 indexes, 12 s runs after a restart. Milliseconds; two values are two runs.

| Change | GET median | GET p99 | Worst p99 |
|---|---|---|---|
| None | 31; 31 | 98; 97 | 176; 174 |
| A: prefer disks with short round trips | 28; 28 | 76; 91 | 145; 186 |
| A + B: one spare validator | 25; 25 | 74; 72 | 139; 160 |
| A + yield and flush at once | 28 | 88 | 158 |
| A + flush every 4 ms | 29 | 66 | 120 |
| A + `GOMAXPROCS=2` | 45 | 156 | 311 |
| A + B + flush every 4 ms | 29 | 74 | 143 |
| The same + `GOMAXPROCS=8` | 27 | 56 | 116 |
| The same with 4 threads + C: flush quiet links at once | 26 | 73 | 152 |
| The same with 16 threads | 25 | 71 | 137 |
| A + B + C, flush every 6 ms | 32 | 84 | 158 |
| A + B + C, flush every 3 ms | 24 | 70 | 133 |

A, B and C each take about 3 ms off the median, and we kept them with a limit of 3 ms. The worst p99 varies as much between equal
runs as between these rows, so we claim no gain in it. The rows with a flush period also lowered the write budget; we did not keep
that, because closed-loop reads on one host are bound by the flush period.

Not tried: validating from the gateway in parallel with the forward (one round trip less per read, more packets); a spare
grantor, which would hide a server that has just stalled; returning keys gradually to a resumed server; a lower rebuild floor,
which probably causes the healing set's 1.39x.

## Faults on 16 machines

`checkhistory` and `pipeline` at 2,000/s ran for 290 s through power loss of one, of four and twice of all servers; 4/12, 8/8 and
one-way partitions; 3% loss with 10-30 ms delay; clock jumps of 10 minutes; a disk capped at 40 IOPS; and a machine replaced by
an empty one. 178,599 operations were linearizable, `pipeline` saw no wrong answer in 559,410, and the cluster ended healthy.
Operations failed during the complete power losses and the 8/8 partition, and two more around the one-way partition. A repeat at
338d353, with 9 power losses and 10 pauses of single servers, passed with 129,185 operations.

Two machines were lost, for a cause that we could not see. One ended the first 48-machine lock test after 4 minutes, with no expiry until
then; its replacement rebuilt 12 disks in 27 s. The other was a generator, so we discarded two fault runs for which only 35,000/s
were reported. Their worst p99 went from 150 to 104 ms and from 104 to 124 ms. In the capped lock test we lifted the cap 30 s early,
and the streams moved 65 MB/s per machine, about half of the cap.

## Fsync and the Go scheduler

A program with the same messages, bytes and fsyncs (`test/messagemodel`) showed that the network explains only half of the tail, which
corrects "The bottleneck" above. A trace had three threads inside `fdatasync` on average, with 4 Go processors.

48 four-core machines, 40,000/s, single runs of 15 to 20 s, one generator of six. p99 in ms. Each group of rows ran in sequence, and
the machines' noise drifted by more than most differences.

| Change | GET | GET + `If-Match` PUT |
|---|--:|--:|
| [Token ranges](write-tickets.md), pipelined commits and pre-written segments, 4 processors | 71 | 123 |
| 16 processors | 57 | 108 |
| Model `ranges` | 47 | 84 |
| | | |
| 16 processors | 57 | 95 |
| Commits of a disk at least 6 ms apart | 51 | 85 |
| Commits of all disks on a shared 5 ms tick | 61 | 88 |
| Commits 6 ms apart, and socket writes every 5 ms | 49 | 90 |
| | | |
| Other machines; 16 processors, random checkpoint times, a pause as long as the commit | 55 | 101 |
| No pause | 55 | 98 |
| Commits 6 ms apart | 53 | 94 |
| Model `ranges` | 55 | 98 |
| CUBIC instead of BBR | 53 | 95 |
| The first row of this group again | 46 | 79 |

We kept one more processor for each disk. Paced commits looked like a gain in the second group and were committed as 70df1a8, but the
third did not confirm it, so they are reverted. In a 70 s run, the p99 of every tenth second was 100 to 240 ms against about 75,
because all 576 disks took their checkpoints 10 s apart. With random intervals those peaks are gone. We had blamed them on BBR.

## Three alternating runs at b9a7241

| Measure | Skerry | Baseline | Goal | Result |
|---|--:|--:|--:|---|
| Worst p99 without a fault, ms | 121 (116-127) | 137 (127-141) | | |
| **Worst p99 in the fault, ms** | **137 (131-137)** | 141 (139-147) | 72 | **Missed** |
| Worst p99 after the resume, ms | 154 (137-156) | 154 (143-178) | 139 | **Missed** |
| p99 in the fault: GET of an index | 67 (65-76) | 71 (70-72) | 50 | **Missed** |
| Range GET | 72 (70-83) | 92 (92-101) | 50 | **Missed** |
| DELETE | 78 (76-86) | 141 (139-147) | 50 | **Missed** |
| Overwrite of a manifest | 88 (88-93) | 102 (99-106) | 50 | **Missed** |
| PUT of a new key | 110 (109-118) | 121 (118-124) | 50 | **Missed** |
| GET, then PUT with `If-Match` | 137 (131-137) | 133 (130-139) | 72 | **Missed** |
| Longest time that a manifest was unwritable, s | 0.45 (0.38-0.47) | 0.45 (0.41-0.45) | 0.4 | **Missed** |

The rebuild ended before the pause did. The single runs above did not hold: the worst p99 in the fault was 131 to 137 ms, against 139 to 147 for
586ee3e and 64 to 85 for the model. DELETE, ranges and overwrites gained. GET plus `If-Match` PUT did not, and a manifest's GET is slower in
the fault (75-80 against 69-73 ms). The earlier runs were within about 1.3 times the model; these are twice it. They ran on other
machines, without a fault, and before later changes. Whether that is a regression is not known. Bisecting it on one set of machines is the next step.

Discarded attempts:

- At 575ab5b, the steps of the machines drifted apart and one machine lost much of its CPU time to other tenants. Its only run had a worst p99 of
  418, 328 and 315 ms before, in and after the fault, beside 92 for the model. Filling it with 64-byte objects ran at 4,763 PUT/s per
  generator, against 6,319 for 586ee3e.
- In another, three of six generators began to load before the servers had started, and failed. The run then reported 404 for their half of
  the keys as wrong answers.

## Was it a regression?

Mostly not. Alternating runs of 15 s on one set of 48 machines, without a fault; p99 in ms. The model ran once after them.

| | GET | PUT of a new key | GET + `If-Match` PUT |
|---|--:|--:|--:|
| b0d81b0, from the time of the good single runs | 58; 50 | 89; 78 | 109; 90 |
| b9a7241, with encryption and all later changes | 62; 65 | 95; 93 | 111; 105 |
| With range locks, [keys moved from overloaded servers](overloaded-holders.md) and [new disk calls](blocking-disk-calls.md) | 46; 50 | 62; 71 | 90; 94 |
| Model `ranges` | 44 | 46 | 73 |

The machines explain more than the commits. Within one hour on them, the model's figure ranged from 68 to 103 ms at the median generator. That comparison
was also unequal, because Skerry's percentiles cover all generators. Merged in the same way, the model's three later runs gave 127, 73 and 97 ms.

Switching all sockets between BBR and CUBIC every 4 s gave 181 against 160 ms. Each switch restarts BBR, so we drew no conclusion.

## Single runs with the changes up to e5d3d42

| 48 machines, 40,000/s | GET | Slowest single request | GET + `If-Match` PUT |
|---|--:|--:|--:|
| Healthy | 49 | 63 | 87 |
| The fault; the rebuild reached 22% and ran at 11 MiB/s | 57 | 89 | 103 |
| After the resume | 57 | 93 | 116 |
| Beside 0.8 GiB/s of offered uploads, directly after that run | 100 | 154 | 193 |
| 1,440 IOPS a machine; an earlier build, 6 s, without direct commits | 58 | 133 | 144 |

A manifest was unwritable for at most 0.31 s in the fault, and no answer was wrong. An earlier fault run, without the new disk calls and with
one machine that had lost half of its CPU time, gave 154, 205 and 203 ms, and 0.89 s.

## Saturation

The same 96 servers and 24 generators ran as one, two and six clusters, with 400 closed-loop clients and 2,000 indexes per server.

| Servers | Operations/s | Per server | Failed operations in 15 s |
|--:|--:|--:|--:|
| 16 | 44,800 to 48,500 in five clusters; 32,100 in one | 2,760 | 0; 1,148 |
| 48 | 99,000; 75,400 | 1,820 | 23,000; 58,000 |
| 96 | **34,200** | 360 | 61,000 |

Beyond saturation the cluster collapses, without a wrong answer. The hottest manifest gets 5% of all requests, so in a large cluster its holder
saturates first, and thousands of clients queue there. The logs then show that holder as stalled or stuttering at some gateways only, full queues of the
hot manifests, and canceled lock requests. We infer that failovers and resolutions multiply the load. The earlier 122,000/s had a quarter of
these clients; we did not repeat that case.

Single runs on 48 servers with 19,200 clients:

| Variant | Operations/s | Failed |
|---|--:|--:|
| As committed | 125,300 | 0 |
| Overloaded servers keep their keys, and a stall counts after 250 ms, as before | 106,000 | 13,300 |
| A gateway limits its calls to a holder with a long round trip (23f4850) | 92,800 | 30,900 |
| That limit, and overloaded servers keep their keys | 112,400 | 0 |

The limit showed no gain and is reverted. [A later entry](overload-collapse.md) has the causes.

## Alternating runs at 5e9fed6

The worst p99 in the fault was 100 and 94 ms, against 176 (152-178) for 586ee3e and 107 (91-115) for the model. After the resume it was 1.12 and 1.18 times
the healthy one, and a manifest was unwritable for 0.30 and 0.46 s.
Skerry's second run of three has no result: our timetable restarted the servers while one generator was
still loading, and the generators missed their start time. In the third, the longest unwritable time came 5 s after the resume, while keys were returning.

## The failover and the resume

We changed neither. A traced run on 16 machines split the longest write of a failover, 294 ms, into 197 ms until the gateway detected the stall, 69 ms for the
resolution and 26 ms for the retry. Some resolutions lose another 55 ms at a second choice that still relays to the stalled holder.

- **The 0.46 s while keys returned** did not recur. We suspected the 300 ms for which a revoked holder awaits a retry. In 16 runs in virtual time,
  no write took more than 76 ms in that phase.
- **After a resume**, the p99 of all operations was 78 and 75 ms for two seconds, against about 52, while the resumed server used 1.7 instead of 1.2 cores.
  We compared a readiness check that fails for 3 s, pacing of small catch-ups, and neither, with four resumes each on 16 two-core machines. One machine
  lost half of its CPU time, and the p99 before the resumes already differed sevenfold between the groups. That decided nothing.

## Alternating runs at dc9e6e3

[Another entry](second-format-results.md#48-machines) has the tables. The resume and the unwritable time met their goals in all three runs, although no change aimed at them.
The worst p99 in the fault was 121 ms beside a model of 108, after 94 to 100 beside 107 at 5e9fed6. We did not run both commits on the same machines,
so a regression is not excluded. The same holds for the 532 ms beside uploads, whose earlier 193 ms also came from another command.

- The uploads were 64 MiB each, in an open loop, and completed 794 MiB/s. The generators' send delay rose from 4 to 13 ms at p99, and they retransmitted
  130 segments a second instead of one. Servers saw a stalled peer 104 times. Our timetable stopped the servers 3 s after the window, while one generator still
  ran. That failed 205 reads of its audit, and presumably its 24 failed uploads.
- With capped disk operations, each machine made 1,443 writes a second instead of 3,600, and flushed a disk about every 30 ms.
- In two runs, `skerry heal` showed 99% with about 357 objects left. In the other it showed 28% with 338 left. The ETAs were consistent. The cause is not known.
- Saturation at 16, 48 and 96 servers was planned. The machine time for it was used up while the 48 machines were idle.
