# One expected delay for each disk and class

Status: current.

## Problem

Seven rules chose among the disks of a set, each with its own flag, lifetime and consumer: slow index, fast positions, slow disk, busy disk, rebuilding disk,
the slow sources of a catch-up, and responsiveness. They did not compose. A range read knew nothing of an overloaded server, and with a fifth flagged disk every read forgot which four were dead.
Nine loops had never been measured alone.

## Design

[Control loops](../docs/control-loops.md#expected-delay) describes the estimate (bf2beff4). A round asks disks by rising delay, and a read is decoded if the delay exceeds the time that decoding adds.

| Option | Result |
|---|---|
| Each caller averages the latencies that it sees | Not built. It sends too few reads to one disk, and [cannot tell a queue from a slow device](holder-loads.md#penalties). Only late index and healing reads still count |
| Absolute latencies, compared with the set's median | Not built: a sort for each request, and reports from healthy disks |
| **The excess over a healthy, idle disk, from its owner** | Chosen. A healthy cluster reports nothing |
| Rounds also prefer disks with shorter queues | Dropped without a measurement. It changed which disks two existing tests expect, and all servers would follow a report at once |
| The server's delay added to the disk's, at any load | [A regression](starved-server.md#what-failed). Since 26b5ff51 the larger one counts, and the server's only while the set has spare seeks |

**It did not make the code shorter.** Without tests, bf2beff4 adds 321 lines for this and removes 230. The choices became one file, but the report must now carry numbers, and for one release the old flags too.
The owner's detectors stayed, because they gain. Two loops stayed outside the estimate: the lagging spare reacts within one upload, and the repair balancer divides work in proportion instead of avoiding a disk.

## Each loop switched off

A throwaway build of f85148bb had a switch for each loop. Cells are three seeds in virtual time. Unless a row says otherwise, the load is that of [`test/transfer`](../test/transfer/README.md) on 16 modelled hard disks,
for 20 s or for one transfer of 2 to 15 s. *Flash* is the 8 servers of `test/lagging`. Latencies are p99s in ms.

| Loop | Load that should need it | Measure | On | Off | Decision |
|---|---|---|--:|--:|---|
| Hedge | One disk adds 300 ms to 5% of its reads | GET | 99; 65; 65 | 184; 168; 215 | Kept |
| | Four disks add it to 10% | GET | 459; 418; 414 | 356; 483; 426 | No gain, probably for lack of budget |
| Slow disk | One disk adds 100 ms to every read | GET | 60; 62; 66 | 258; 266; 246 | Kept |
| Server's delay, formerly fast positions | A [starved server](starved-server.md) | GET | 62; 63; 68 | 80; 73; 98 | Kept |
| | Flash, one server 2.5 ms farther away | LIST | 0.8; 0.8; 0.8 | 3.3; 3.2; 3.2 | |
| Late index reads | Flash, the first 5 s of a hung disk | LIST | 0.8; 0.8; 0.8 | 0.8; 0.8; 0.8 | Kept: this index is cached. [An uncached one gains](holder-loads.md#penalties) |
| Busy disk | 3.2 times the peak | GET | 111; 94; 103 | 117; 99; 100 | See below |
| | 2,400 more reads a second, for 6 s | Failures | 4,986; 4,728; 4,937 | 5,615; 5,680; 4,632 | |
| Rebuilding disk | A rebuild beside a paused server; six seeds | MB/s | 54; 59; 57; 57; 58; 57 | 52; 48; 54; 46; 55; 52 | Kept: higher with every seed |
| Lagging spare: dropping it | One disk adds 200 ms to each write; 8 PUTs of 96 MiB | MB/s | 579; 608; 550 | 416; 422; 402 | Kept. Parts gain nothing |
| Lagging spare: avoiding its disk | The same disk; parts of 8 MiB | MB/s | 248; 266; 267 | 210; 205; 208 | Kept. Whole PUTs gain nothing |
| Repair balancer: sources by latency | One source adds 30 ms to each read | MB/s | 51; 55; 53 | 36; 40; 41 | Kept |
| Repair balancer: the decoder with the fewest batches | The same | MB/s | 51; 55; 53 | 57; 62; 60 | **Deleted** |
| | One server receives only 100 Mbit/s | MB/s | 25; 17; 25 | 28; 32; 31 | |
| Index reload | 50 s after an index of 16,000 records of 2 KB was evicted | GET | 52; 51; 49 | 120; 92; 158 | Kept |
| Peer health | Flash, the first 5 s of a pause | PUT | 10; 120; 9 | 4,839; 4,927; 4,661 | Kept |
| Slow start: the ramp of 6 s | Real processes: 16 on 16 cores at 9,000/s, 9 s after a pause of 5 s | Worst | 47; 28; 23 | 45; 26; 22 | See below |

I had expected the decoder's queue to be the obvious gain. It lost with both loads, and I did not find out why.

Two loops stay although their gain is within the range:

- *Busy disk* gains nothing by stopping hedges, also in `TestLateReadsDoNotSustainAnOverload`. But its signal is what now keeps reads from decoding around a slow server on saturated disks.
- *The ramp* protects the processors of one returning machine. Virtual time has none, and on one host that server borrows the others' cores. Neither load can need it. Delete it if separate machines at three times the peak show no gain either.
