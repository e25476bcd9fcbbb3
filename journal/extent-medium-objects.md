# Objects of 128 KiB to 8 MiB

Status: current.

## Problem

At commit 586ee3e such an object cost 9 seeks to read and 24 to write, against targets of 4 and 12. PUT/s halved from 128 to 129 KiB.
These objects are about 13% of the bytes.

## Options

Computed for log-uniform sizes and sets of 16 with parity 4. The last column adds 87% of the bytes at 1.33x.

| Design | Read seeks | Disks written | Space | Whole cluster |
|---|--:|--:|--:|--:|
| A data shard for each 128 KiB, at least 4, on all disks (586ee3e) | 8.2 | 16 | 1.55x | 1.36x |
| One for each 704 KiB, at least 2, on all disks | 3.7 | 16 | 3.47x | 1.61x |
| The same on k + m + 1 disks (8a87b02) | 3.7 | 8.7 | 2.08x | 1.43x |
| **Also at least √(size / 192 KiB)** | **3.9** | **8.9** | **1.99x** | **1.42x** |
| 704 KiB on k + m disks | 3.7 | 7.7 | 1.87x | 1.40x |
| 704 KiB, at least 1 | 3.3 | 8.3 | 2.26x | 1.45x |
| One for each 512 KiB | 4.5 | 9.4 | 1.87x | 1.40x |
| 586ee3e, and a whole copy on the holder's disk | 1 | 16 | 2.55x | 1.49x |
| Packed whole into wide stripes in the background | 1 once packed, else 8.2 | 16, and again | 1.33x and garbage | 1.33x |

Only the third and fourth rows were built. They measure 3.4-3.6 and 3.7 read seeks.

- The whole copy costs more space, and one disk needs 50 ms for 8 MiB, during which its small requests wait.
- Packing is the best on paper, by 2.7 seeks and 7% of the raw space. It needs extents with many owners, a rewrite of each object's record, and
  a compactor, and a degraded read of a packed object transfers 12 times its size. It was [measured later](#packing-measured).
- Without the spare shard, a server that has just paused delays half of these PUTs by 100 ms or more and a re-encoding. The spare costs 2%.

A disk without a shard stores an empty placeholder. Otherwise the disk that collects a key's garbage would not see half of its extents, and a
rebuild could not take its order from one peer.

## Write seeks: missed

Ten closed-loop clients on emulated hard disks, on a busy machine:

| Variant | Write seeks a PUT | PUT/s |
|---|--:|--:|
| Narrow extents, appended log | 24 | |
| Pre-written log | 20 | 71 |
| **Overlapping container writes wait for each other** | 19-20 | 65-71 |
| Shard entries wait 25 ms for a commit (2e99254) | 23 | 59 |
| Records with extents too | 18.5 | 63 |
| Both wait 60 ms | 26 | 58 |

We expected half the disks to give half the seeks. But the disks stay saturated: commits expand to fill the time, and each record goes to all
16 disks. Container flushes alone cost up to 14 seeks, since two thirds of the objects have shards too large for the log, on ten disks, at
two seeks each, and few coincide. On a disk that commits continuously for small requests, only those 14 are extra.

## PUT at 129 KiB

Server CPU for one PUT, 16 x 4 on tmpfs, confined to six shared cores:

| Variant | 128 KiB | 129 KiB | Ratio |
|---|--:|--:|--:|
| 586ee3e, 64 clients | 5.0 ms | 8.2 | 0.61 |
| Narrow extents, 64 clients | 5.1 | 8.6 | 0.59 |
| Narrow extents, 128 clients | 3.9-4.4 | 6.5-8.0 | 0.49-0.67 |
| The token first, and the write's replies as the confirmation (50b3863), 128 clients | 3.9-4.1 | 6.0-6.4 | 0.65 |

The cost is in system calls for messages, and placeholders keep their number. Two rounds to all disks remain, against one for an inline object.
Raising the inline limit would only move the step.

## Throughput on tmpfs

Operations/s, 16 x 4 without encryption at rest, two alternating runs at raised priority on a busy 32-core machine:

| PUT | 128 KiB | 129 KiB | 600 KiB | 1 MiB | 3 MiB | 64 MiB |
|---|--:|--:|--:|--:|--:|--:|
| 586ee3e | 5,472; 3,526 | 3,689; 3,748 | 1,922; 1,715 | 1,649; 1,577 | 807; 676 | 56; 52 |
| 81ab4f2 | 5,573; 5,587 | 4,263; 4,324 | 1,711; 1,700 | 1,294; 1,359 | 651; 673 | 45; 45 |

The step at 129 KiB is 0.77, against a target of 0.8. PUTs of 1 MiB are 18% slower, because they write 2.67 instead of 2 times their size; with two
data shards they had used 20 instead of 17 ms of CPU. GETs of 1 MiB use 13% less CPU, and those of 64 MiB the same.

For 64 MiB, one run each gave 415 ms of CPU for 586ee3e, 441 for 81ab4f2, 431 with units of 512 KiB, and 411 without preallocation (48, 42, 46 and
44 PUT/s). A whole object's shard is therefore preallocated only on a rotating disk.

## Packing, measured

91c90bc and 4983446 (reverted in dd690d4) add a prototype to `test/harddisk`. It is an S3 client: it reads 1,500 objects, puts each within one data shard of a
12+4 extent, and replaces it by a small record. It has no shared ownership and no compactor, so it omits the cost of deletions. Two unencrypted
runs on a busy machine, per object:

| | Narrow extents | Packed, units of 1 MiB | Packed, units of 8 MiB |
|---|--:|--:|--:|
| Read seeks | 2.6 in write order; 4.6 at random, beside background work | 2.8 | 0.97 |
| Space | 2.02x; 2.05x | 1.76x | 1.76x |
| Rebuild: read seeks of the sources | 0.80; 0.87 | 0.64 | 0.13 |
| Rebuild: busy time of the sources | 17 ms; 23 | 17 | 12 |
| Rebuild: seconds to `healthy`, all objects | 5.0; 27.5 while overloaded | 5.2 | 4.7 |
| Seeks to pack: reads + writes + collection | | 4.0 + 12.2 + 2.4 | 4.1 + 16.9 + 2.5 |

The last column needed a build with larger units. With 1 MiB, the prototype sends one request for each unit, and each cost a seek.
Packing wrote about 1.45 times the objects' size. We did not trace the rest of the 1.76x; the preallocation of XFS in the active containers is the likely cause.

Packing is better for reads, rebuilds and space. But it costs 19 to 24 seeks an object, over twice its PUT, which only the seventh to ninth cold read
repays. A packer in the server could batch the record rewrites better. Narrow extents stay, because they meet the goals without that
work and without a compactor. Packing would win where these objects are read often or hold most of the bytes.

## Four data shards at 1 MiB, and cheaper placeholders

[Batching](extent-write-seeks.md) later brought the write seeks to 8. A profile of 1 MiB PUTs on tmpfs spent 41% in the write of the shards, so only fewer
bytes help. 648f724 replaces the square root by one data shard for each 320 KiB up to four, and one for each 768 KiB beyond. The calculated means stay at
3.9 seeks and 1.98x: 1 MiB falls from 2.67x to 2.25x, and some sizes above 2.75 MiB lose one data shard.

At 129 KiB, index reads for new shards took 5% of the CPU. fcb350d stores placeholders without one, on the transport's read loop.
PUT/s on a quiet 32-core host, unencrypted, three alternating runs of 4 s. The first ran while the host withheld CPU time. Many other changes lie between
the commits, so neither gain is known alone.

| | 128 KiB | 129 KiB | Ratio | 1 MiB |
|---|--:|--:|--:|--:|
| 586ee3e | 1,420; 7,268; 7,506 | 1,249; 3,673; 4,923 | 0.88; 0.51; 0.66 | 611; 1,357; 1,636 |
| d3f77c7 | 4,543; 6,364; 6,662 | 2,540; 5,386; 5,806 | 0.56; 0.85; 0.87 | 646; 1,483; 1,500 |

The ratio also rose because 128 KiB became 12% slower.
