# Credits from the disks

Status: current.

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
A stripe that took over 100 ms to arrive waited for all earlier ones, so no units ever met. The second column reproduces that.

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
| For 5 s: [write limit](bug-sustained-writes.md); credits | 108 to 130; 103 | 202 to 222; 256 |

The gain is not the latency. Two light keys on another gateway than the heavy one now get their shares, where most of their PUTs were refused.
The cost is that a lone key is limited too, and gets `SlowDown` if it keeps far more than 16 MiB in flight to a saturated set.

## Compaction debt

A window cannot slow a writer whose writes are fast: 600 overwrites a second keep only 0.4 MiB in flight. An indebted disk therefore also names a time for which a completed write keeps its
credit. That limits the rate, and adds no latency for an owner below its share.

We did not start at the garbage limit. In the measured overload, garbage settled by itself at 1.8 times the live bytes, because emptier segments are cheaper to compact.
Refusing writes there would cost availability to save space that is free. The debt starts at a tolerance that shrinks with the free space. Only tests of one disk cover it.
DeleteObjects takes no credits, and can still outrun compaction on a full disk.
