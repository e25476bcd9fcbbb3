# Credits from the disks

Status: current. [Fewer seeks for uploads](upload-seeks.md) continues its sections on seeks and copies.

## Problem

Of 300 concurrent PUTs of 40 MiB into one set of emulated hard disks, over half failed, and small reads failed with them.
Small writes had a limit that each gateway inferred from its own latencies. It refused keys that did not cause the load, and knew nothing of compaction.

The *model* below is `test/transfer`: 16 modelled disks in virtual time, without CPU time. Each of its figures is one run. The *emulator* is `test/harddisk`
on an idle host with 32 vCPUs, which also runs all 16 servers and the clients.

## Causes

The model reproduces the failure with 120 PUTs beside the peak load.

| Model, 120 PUTs of 40 MiB | Failed PUTs | MB/s | Small requests: retries; failures | Their worst p99, ms |
|---|--:|--:|--:|--:|
| 8726206 | 112 | 36 | 960; 290 | 1,933 |
| Credits, but early writes as before | 0 | 331 | 75; 1 | 811 |
| Both changes | 0 | 322 | 0; 0 | 98 |

1. **A full queue counted as a failed disk.** Five refusals failed an upload, and fewer caused a re-encoding.
2. **Reads shared that queue,** and were refused with the writes.
3. **One fsync took the whole burst.** A disk whose previous flush had met no client wrote each arriving shard to the page cache at once, to overlap the copy with the flush.
   That flag could be hours old. The next `fdatasync` then wrote all of them, whatever the limit of a flush, and reads outwaited their queue. This explains why they failed
   in the first seconds of a burst. An early write now also needs a disk without clients at that moment, and stops at the size of one flush.

## Design

A sender tells a disk each owner's demand, and gets a window of bytes in flight. The disk gives owners equal shares, and an owner's senders shares by their demand.
A small base needs no grant, so a light load sends almost no message. We rejected these by reasoning, and built none:

| Option | Why not |
|---|---|
| Only repeat refused writes | Each refusal wastes a unit on the network, and no owner gets a share. It remains as the backstop |
| A grant for each unit, from a queue at the disk | A further round trip for each stripe, and the queue needs an expiry for each entry of a paused sender |
| Credits in the acknowledgments | Those of small writes reach the key's holder, not the gateway that admits them. A sender that waits also gets none, and cannot tell a busy disk from a hung one |
| A stripe takes the credits of all its disks, and then sends | Uploads deadlock, or need one order of the disks, in which a slow disk delays all later ones |
| The oldest upload first | Fewest seeks, but the newest client sends nothing for the whole backlog, and times out |
| Acknowledge units from the disk's memory | With 200 uploads, 128 MiB hold less than one unit of each |

Each shard waits for its own disk only, with its bytes in memory. So nothing holds credit while it waits for a client or for another disk.
The answer also has the time since the disk's last flush. That replaces the gateway's guess, from its own acknowledgments, of whether the disk advances.

## Where the time goes

Emulator, with the default settings and encryption. The runs of 8726206 alternated with those of the first credits (8a30c46b), and MinIO's with those of 23123aa7.
The limit is 2,300 MB/s: 11 data shards on disks of 209 MB/s. *Transfer* is a disk's bytes at that rate, *seeks* the rest of its busy time. Shares are those of the median run and cover all of it.
The emulator's report has no 90th percentile. In the model, 90% had finished at 92 to 99% of the total time, because the uploads take turns: there is no long tail.

| Load | System | MB/s, each run | Failed uploads | Half; last, s | Limit, s | Transfer; seeks; idle, % | Written MB a seek |
|---|---|--:|--:|--:|--:|--:|--:|
| `puts`: 200 of 50 MiB | 8726206 | 144; 141; 142 | 34; 38; 37 | 21; failed | 4.6 | | 0.5 |
| | First credits | 597; 678; 690 | 0 | 14.9; 15.5 | | 30; 60; 10 | 0.9 |
| | **23123aa7** | **690; 748; 708** | 0 | 12.1; 14.8 | | 32; 55; 13 | 1.1 |
| | MinIO | 988; 1,194; 1,231 | 0 | 8.8; 8.8 | | 48; 38; 14 | 1.6 |
| `parts`: ten at once | **23123aa7** | **728** | 0 | 11.8; 11.8 | 3.7 | 33; 45; 22 | 1.1 |
| | MinIO | 390 | 0 | 22.0; 22.0 | | 16; 73; 11 | 0.3 |
| `stream`: one part at a time | 23123aa7 | 504 | 0 | | 3.7 | About 22; 63; 15 | 0.6 |
| `overload`: 300 of 40 MiB | 8726206 | 74 | 194 | failed | 5.5 alone | | |
| | First credits | 247; 235; 231 | 0 | 38; 54 | | 13; 81; 6 | |
| | **23123aa7** | **240; 238** | 0 | 33; 53 | | 12; 82; 6 | |

The generator counts a failed upload as 60 s, so the rates of 8726206 are too low, in `puts` by a factor of about two, and its shares are unknown. The disks of the later runs are busy, and mostly seek.

**The targets of 1,250 MB/s for `puts` and 900 for `stream` are missed, and MinIO is faster in `puts`.** Its disks write 1.6 MB for each seek, and ours 1.1, where the model has 1.5 to 2.
Our seeks also take 9 ms instead of 6, which suggests small flushes. The cause is not isolated: record the sizes of the flushes on the emulator next.
Each gateway there has memory for 32 stripes and about 12 uploads, which bounds a run at 2.5 units. The target needs about 2.6 MB a seek.

**The pipeline's target of 150 ms in `overload` is missed too.** Its worst p99 was 688 ms with 8 failures at 8726206, 211 to 295 ms with the first credits, and 455 and 328 ms at 23123aa7.
The first two seconds of the burst set it: they had 0.3 to 5 s, and in one run two requests failed. The later seconds have a median of 120 ms.
In those two, the gateways receive up to 5.8 GB into their buffers on the cores that all servers share. HEAD needs no disk, and slows down too, so the processors are the likely cause.
The higher figures at 23123aa7 may come from reading ahead sooner. Separate machines were not measured.

In the model, a rebuild of 16 files beside the peak load ran at 55 MB/s, against 46 at 8726206, in one short run each. Other changes lie between them.

## Seeks of large PUTs

A shard is contiguous, but each of its units of 1 MiB was flushed separately. Model, PUTs of 50 MiB without other load:

| Change, in order | 80 clients of 500 MB/s | 100 of 50 MB/s, with 16 stripes of memory a gateway | Kept |
|---|--:|--:|---|
| 8726206 | 1,035 MB/s | | |
| Three units share a permit; the disk takes them concurrently, and flushes neighbours together | 1,266 | 898 | Yes |
| The next stripe is read while earlier ones wait | | 1,064 | Yes |
| Five stripes in flight instead of three | | 1,089 | No |
| The same, with memory for all five reserved at once | | 933 | No: fewer uploads ran, and more spares were dropped |
| Three stripes; a spare may be one queue behind | | 1,073, and a third of the reads for repairs | Yes |

**A wrong guess:** the first column promised the target, and the emulator then gave 678 MB/s at 0.9 MB a seek. Its clients were slower than the model's.
A stripe that took over 100 ms to arrive waited for all earlier ones, so no units met. The second column reproduces that.
The fix gained 18% there, but only 4% on the emulator, within the range of its runs.

## Seeks of parts

Model, 32 clients that each send 12 parts of 8 MiB in sequence, in MB/s:

| Design | Uploads | Downloads | Write seeks of a disk, per second |
|---|--:|--:|--:|
| 8726206 | 618 | 1,227 | 87 |
| Credits | 581 | 1,132 | 85 |
| **Also: no repair of a shard that waits for its flush** | 673 | 1,137 | 95 |
| Also: append, without groups (one condition in `Allocator.Reserve`) | 967 | 587 | 38 |
| 8726206, with 8 clients that send ten parts at once | 1,161 | 1,369 | 35 |

The download code changed between the first row and the others too, and its runs last under 3 s.
**Groups stay.** Appending halves every later download, and only clients that send one part at a time gain. The AWS CLI, boto3 and s5cmd send several.

Two designs could serve both directions. By calculation, neither is worth building without flash:

- Append three shards, and write them again with the fourth. That adds 86 ms of transfer to the 278 ms in which 32 parts are appended: about 740 MB/s.
- Append, and merge in the background. That costs a seek and three transfers for each shard, against a seek and one transfer now.

## Completions and copies

Model, 512 MiB beside the peak load, in seconds per GiB:

| Change, in order | Completion with two servers paused | CopyObject |
|---|--:|--:|
| Credits | 19.8 | 7.3 |
| 32 parts at once, and six stripes in flight | 12.9 | 5.9 |
| **32 parts and three stripes; confirmations wait only once for a paused server** | 11.6 | 6.7 |

The target of 2.5 s is missed. The 14 disks are then busy all the time, and the peak load takes two thirds of it. Even 120 uploads together get only 322 MB/s there,
or 3.3 s per GiB, without reading anything. Only not moving the data can reach it: extents that two objects share, or one more parity shard for a part.

## Small writes

The same windows replace the write limit and the reports of write-bound disks. A gateway has one window for each set, of the size that a write quorum has granted.
A disk restricts its supply only while its own log is the bottleneck, so overwrites that are combined and conditions that fail are not limited.

| 4,000 PUTs/s of 64 KiB by a second key, in `test/load` | GET p99, ms | PUT p99, ms |
|---|--:|--:|
| For 0.5 s: [write limit](fair-queue.md); credits | Not recorded; 105 | 217 and 245; 200 |
| For 5 s: [write limit](bugs/bug-sustained-writes.md); credits | 108 to 130; 103 | 202 to 222; 256 |

The gain is not the latency. Two light keys on another gateway than the heavy one now get their shares, where most of their PUTs were refused.
The cost is that a lone key is limited too, and gets `SlowDown` if it keeps far more than 16 MiB in flight to a saturated set.

## Compaction debt

A window cannot slow a writer whose writes are fast: 600 overwrites a second keep only 0.4 MiB in flight. An indebted disk therefore also names a time for which a completed write keeps its
credit. That limits the rate, and adds no latency for an owner below its share.

We did not start at the garbage limit. In the measured overload, garbage settled by itself at 1.8 times the live bytes, because emptier segments are cheaper to compact.
Refusing writes there would cost availability to save space that is free. The debt starts at a tolerance that shrinks with the free space. Only tests of one disk cover it, and
its bound for a small log is 68 segments, where the garbage limit is 4.
DeleteObjects took no credits [until later](bulk-load.md#credits).
