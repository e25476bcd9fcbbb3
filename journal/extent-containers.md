# Containers instead of a file per shard

Status: current.

## Problem

Parts of 8 MiB give a 20 TB disk 10 million shard files. At commit 586ee3e the `costs` scenario of `test/harddisk` counted 40-48 write
seeks a part, 25 read seeks for 8 MiB of a download, and 74 write seeks to delete a part. `bulk` had a p99 above 1 s. Each start listed all
files, and a listing of over 20 s took the disk offline.

All figures below are from XFS on emulated disks, on a machine that other work kept busy. Write seeks depend on how closely the parts of
the ten clients arrive, so they vary with the available CPU.

## What the filesystem charges

One emulated disk, 684 KiB and `fdatasync`, 30 times each:

| Write seeks | XFS | ext4 |
|---|--:|--:|
| New file, and a sync of its directory | 2 | 3 |
| Append | 2 | 3 |
| Into `fallocate`d space | 2 | 3 |
| Overwrite | 1 | 1 |
| Punch a hole and `fsync` | 1 | 2 |

We expected an append to be cheaper than a new file. Alone it is not: containers gain only by sharing a flush, and by having no inodes to
write back and look up. Filling containers with zeros first would save the journal's seek, but a shared flush of 2 MiB would spend as long on
the zeros. That was not built. Neither was acknowledging a shard before its log entry is durable: recovery would have to scan containers,
and on a busy disk the entry shares a commit anyway.

## Freeing space

| Option | Cost |
|---|---|
| Compaction (not built) | Copies terabytes, needs free space, and competes with healing for seeks |
| An own free list inside containers (not built) | Memory or index rows for millions of ranges; `df` never shows the space; a stale reference finds another shard |
| **Holes** | One journal commit for each container and batch. The filesystem keeps the free list |

The least hole has 256 KiB. How the fragmented free space of an old filesystem slows later downloads was not measured.

Two details were found by reasoning, before they failed. A counter for container names would repeat after log damage, so containers are
named after log positions. And ext4 ignores a hole beyond the end of a file, so a preallocation must extend the file.

## Adjacent parts

A download needs 12 seeks a part unless consecutive parts are adjacent on each disk, and all data or all parity there. So the parts of an
upload share a rotation, and a disk reserves a group of slots for them. Per 8 MiB, with the disks' busy time:

| Slots in a group | Download: seeks; ms | Part, ten uploads: seeks; ms |
|---|--:|--:|
| None | 14.8; 175 | 11.9; 159 |
| **3** | 5.1; 88 | 16.3; 294 |
| 4 (8a87b02) | 3.7; 73 | 27.6; 292 |

Groups halve the time of a download and nearly double that of concurrent uploads. Data is read more often than written, and a lone upload
pays nothing. Three slots write no faster than four: the emulator only stops counting a gap as a seek below 1.67 MB. Three were chosen
because they fit one transfer of the scheduler. A busy disk splits four into two reads, which makes 6 seeks for 8 MiB instead of 4.
Clients that download separate ranges of 8 MiB still cost 12.

## Each change

| Change | Effect |
|---|---|
| Containers, groups of four, units of 1 MiB | Download 25 to 6.2 seeks; deletion 74 to 7.5; a part unchanged at 43 |
| Large reads split at block boundaries (21aec61). Their halves overlapped by 4 KiB, a backward seek | Download 6.2 to 3.9 |
| Pre-written log segments | Part 43 to 35; deletion 7.5 to 5.1 |
| Overlapping writes wait for each other, in steps of 25 ms | Part 35 to 28, and 25 to 14 flushes |
| Groups of three | Part 28 to 16; 9 to 12 in later runs, but 35 to 43 when the CPUs were short |
| Log entries of shards wait 25 ms for another commit (2e99254, removed in 40fea2a) | Part 12 to 10; a medium PUT 20 to 23, and 14% slower |
| No hedge before a disk's latency is known; minimum delays on hard disks | Range 1.29-1.37 to 1.13-1.22 |

The last runs, one each, with the disk scheduler. `bulk` lasted 30 s:

| | Range | Medium GET | Download | Medium PUT | Part | Deletion: reads + writes | `bulk` p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| XFS | 1.12 | 3.4 | 5.0 | 21 | 12 | 2.8 + 3.4 | 59 ms |
| ext4 | 1.17 | 3.7 | 4.9 | 26 | 19 | | 58 ms |

## What is left

- Deleting 256 parts costs each disk about 80 writes in 55 s, or 5 a part. A trace shows 3 for the fence, the removal and the hole, 18 for the
  rewrites of the part records, and the rest for three checkpoints and metadata writeback, which do not depend on the part count. The reads match
  the health check's one read of `identity` a second, which the benchmark evicts from the page cache.
- Ranges cost 2 seeks in runs with many multipart objects, and we blamed hedges. The extra reads had 4 KiB: after a start, every disk's garbage
  scan read every layout from its peers. The scan now compares the part count instead.
- The loop device splits reads at 512 KiB. Some runs at raised CPU priority counted two or three times the seeks for the same bytes (download
  8 to 14). The likely cause is that the pieces reached the emulator out of order; a traced run at normal priority had 9 such pairs in 4,110.
