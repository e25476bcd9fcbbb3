# Fewer seeks for uploads

Status: current.

## Problem

On emulated hard disks, 200 concurrent PUTs of 50 MiB reached 708 MB/s, against MinIO's 1,194 and a limit of 2,300. The disks wrote 1.1 MB for each seek,
although a shard of 4.8 MB is contiguous. Clients that send one part at a time reached about 500 MB/s, against a target of 900.

The *model* is `test/transfer`, in virtual time and without CPU time. The *emulator* is `test/harddisk/run` on an idle host with 32 vCPUs, with encryption.
**Each figure is one run,** unless several are listed.

## Where the time goes

Emulator. *Before* is [23123aa7](disk-credits.md#where-the-time-goes), and ce57f509 for `stream`. *After* is a build with the changes of 6e52688a to a3a537ed, before their rebase.
The runs of `stream`, and the first of `parts` and of `overload`, lack the last two changes of the next section.
The limit is 11 data shards on disks of 209 MB/s. *Transfer* is a disk's bytes at that rate, and *seeks* the rest of its busy time. The emulator's report has no 90th percentile.

| Load | | MB/s | Half; last, s | Limit, s | Transfer; seeks; idle, % | MB a seek |
|---|---|--:|--:|--:|--:|--:|
| `puts`: 200 of 50 MiB | Before | 690; 748; 708 | 12.1; 14.8 | 4.6 | 32; 55; 13 | 1.1 |
| | **After** | **1,176; 1,231** | 6.1; 8.9 | | 51; 32; 17 | 3.1 |
| | MinIO, between those two | 1,194 | 8.7; 8.8 | | 48; 36; 16 | 1.7 |
| `parts`: ten at once | Before | 728 | 11.8; 11.8 | 3.7 | 33; 45; 22 | 1.1 |
| | **After** | **728; 780** | 11.0; 11.0 | | 34; 46; 20 | 1.3 |
| `stream`: one part at a time | Before | 520 | 16.4; 16.5 | 3.7 | 23; 58; 19 | 0.6 |
| | **After** | **468** | 18.1; 18.4 | | 21; 62; 17 | 0.6 |
| `overload`: 300 of 40 MiB beside the pipeline | Before | 240; 238 | 33; 53 | 5.5 alone | 12; 82; 6 | |
| | **After** | **273; 282** | 24; 45 | | 14; 81; 5 | |

A log of one disk's flushes in `puts` shows three phases. For 2 s the runs are still short. For 5.5 s each flush then has about 70 units of 16 shards, at about 1,500 MB/s.
In the last 1.3 s the disk gets single units, and is mostly idle. Whose they are was not found; that tail is the distance to the target of 1,250 MB/s.
The idle time of the middle phase is probably the emulator's own copying, which precedes the delay of each sync. MinIO has as much.

## Large PUTs

We found three causes by reading the code.

1. **A contended budget gave each upload one stripe.** Once anybody waited for memory, every upload had to finish its stripes and join the queue for a single one. The earlier model had too
   few uploads for each gateway to show that. An upload now reserves a *run* of up to five stripes.
2. **A busy gateway took fast clients for slow ones.** It judges a client by its first 704 KiB. If those took over 190 ms and the memory was contended, the whole extent got units of 64 KiB.
   Such an upload now waits for a full stripe, while slow uploads hold under a quarter of the memory.
3. **Each flush evicted its whole container from the page cache,** which starts the writeback of the next batch, and drops the partial page that a shard's next unit continues.

| Change, in order | Model: 100 clients of 150 MB/s, 16 stripes a gateway | Emulator, `puts` |
|---|--:|--:|
| None | 1,163 MB/s | 708 |
| Runs of four, once writes wait for credits | 1,270 | |
| Also for an extent's first stripe | 1,296 | |
| Runs of five; eviction of the synced ranges only; hashers yield | | **645** |
| Slow uploads wait; a lone shard is flushed at once | | 1,176; 1,231 |

**The 645 was a surprise:** the disks were idle for 27% of the time, and wrote 1.3 MB a seek. We then looked for a cause that the model cannot have, and found the second one.
It is inferred: the later runs counted no extent with small units, but that one did not count them. The later host had also touched its memory beforehand, whereas the 645 was the first run on a new one.
MinIO's rate was the same with both preparations. The gain of the eviction was not measured alone.

A reservation keeps memory for bytes that have not arrived. It therefore ends after 0.5 s unless the disks are the bottleneck, and after 2 s in any case.
The cost: twelve uploads to one saturated set now fill a gateway's 1 GiB, where 21 did, and its uploads to other sets wait in the same queue. There is no budget for each set.

## One part at a time

32 clients have 32 shards of 745 kB in flight on each disk. 900 MB/s allows them 298 ms: 115 ms of transfer, about 100 ms for the journal and the two commits of two or three batches,
and so under 3 ms for each shard's seek. The drive needs 6.5 ms even when it orders all 32.

| Design | Model: uploads; downloads, MB/s | Emulator | Commits |
|---|--:|--:|---|
| Groups of four, in place | 653; 1,620 | 520; 1,579 | |
| **Groups of eight, in place** | 582; 1,978 | 468; 1,846 | 676e814f |
| Append while uploads are batched | 997; 711 | | c53d8072, reverted by 3923b51a |
| Append, and write each group again from memory | 481; 1,380 | 520; 1,560 | b4381bdf, reverted by a982e74a |
| Append, and regroup on each disk when it is idle | Not built | | |
| Append, and let the transcoder merge | Not built | | |

**No design reaches both 900 and 1,350 MB/s, and the uploads' target is missed.** We had calculated 800 MB/s for writing twice. Its disks wrote 83 instead of 43 MB/s, and still made 39 seeks a second.
The model may understate it: maintenance took a fifth of its disks' time, probably for the holes. The emulator's downloads of that row read objects that were loaded without delays, and its disks were idle for a quarter of the time, which we did not explain.

Regrouping later has the uploads of appending, and its downloads until it has run. By calculation it costs three transfers, 11 ms a shard, against 10 to 13 ms in place, so it only helps a burst.
The transcoder runs from 70% of the capacity and after a day, whereas a pipeline reads its files at once. A disk that serves the pipeline flushes about one shard at a time, so no design that appends gains anything there.

With flash, the staged shards could be in the log, and the disk would write each group once. That is the remaining candidate, and was not built.

## The pipeline beside 300 uploads

| Emulator, `overload` | Worst p99, ms | Its first two seconds | Median second | Failed |
|---|--:|--:|--:|--:|
| 23123aa7 | 455; 328 | 0.3 to 5 s | 120 | 2; 0 |
| Hashers yield after each 256 KiB | 303 | 877; 365 | 101 | 0 |
| Also: the credits fall as soon as a disk serves clients | 256 | 557; 315 | 105 | 0 |

A hasher that is behind its reader never blocks, so Go gave each a slice of 10 ms. With 19 uploads on four processors, every hop of a small request waited for those slices.
That is our explanation of the earlier timeouts and failures. It comes from reading, and from their absence in these two runs.

**The target of 150 ms is missed.** The first second is 2% of the run, so it alone decides the p99. In it the gateways receive about 4 GB on the cores that all servers, emulators and clients share.
Each run also had one second above 250 ms, 7 to 9 s after the start, whose cause is unknown.

## Copies and completions

| Seconds per GiB | Copy, alone | Copy beside the pipeline | Completion there, two servers paused |
|---|--:|--:|--:|
| Model: before | | 6.7 | 11.6 |
| Model: after | 2.5 | 5.9 | 10.8; alone 3.7 |
| Emulator: runs of five, groups of eight, combined ranges | 5.0 | 7.3 | 10.3 |
| Emulator: also, a lone shard is flushed at once | **3.7** | **6.8** | |

The units of a lone upload had waited 25 to 150 ms for each other, and its gateway then waited for their common flush. The disks were busy for 37% of the time, and now for 76%.

**The target of 2.5 s is missed.** Beside the pipeline, the disks are busy for 94% of the time, and the copy gets 31% of that in the model. A flush there has 2 MiB at most, to keep the pipeline's p99,
and takes 31 ms with its two seeks. One GiB needs 47 of those and 0.5 s of reads on each disk: 2 s of disk time, or 4 s if the pipeline left it half.

The parts of the completion were durable on 15 disks, of which two are now away. We considered three shortcuts:

| Shortcut | Why not |
|---|---|
| Trust the parts' own confirmations | A paused server cannot be told from a destroyed one. The acknowledged object would then survive three further losses, not four |
| One more parity shard | Ten disks must hold eleven shards after any four losses, so five disks need a second shard. Extents have one shard on a disk |
| Store one absent shard again, as a small extent of 10 + 4 | Safe, and writes 0.13 instead of 1.4 bytes a byte. But reads, healing, moves and garbage collection would all need a new format. Not built |
