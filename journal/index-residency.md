# Index: staying in the page cache

Status: current. It extends [reading the index before serving](disk-index-preload.md).

## Problem

At full size, an index of 5.8 GB fitted into its 7.2 GB, and still did not stay. Each pass of the preloader had to read 0.1 to 1.7 GB again.

## The wrong guess

The server had grown from 1.9 to 3.3 GB, and the log's pages compete for the rest. So 220f342a gave the log and the containers only the memory that the index leaves: it noted their
ranges in two generations, and evicted the older one. On the 16 machines that changed nothing. It became worse with every window:

| Minutes after the start | 1 | 3 | 6 | 9 |
|---|--:|--:|--:|--:|
| Read again in one pass, GB: median; worst machine | 0.1; 0.5 | 0.3; 1.5 | 0.9; 2.1 | 1.6; 4.0 |
| Index lookups, % of the mean disk | 5 | 4 | 8 | 12 |

We should have read the counters first. The cgroup had peaked at 8.7 of its 11.5 GB, its `failcnt` was 0, and the kernel had scanned no page, yet 191,000 pages had been read again.
These virtual machines run DAMON, which reclaims idle pages although memory is free. Most pages of an index are idle: 1.4 million of them get about 100 lookups a second.
The preloader has 8% of a busy disk, and fell ever further behind.

So the cause is the age of the pages, and the log is only one of the things that exploit it. A backup or an audit file would do the same, and the limit covered neither. d8c4e9af reverts it.

## Options

| Option | Result |
|---|---|
| Limit the other files | See above |
| `mlock` | Not built. It needs a privilege, and turns a shortage of memory from seeks into a killed server |
| Read the index periodically | Not built. It copies 70 GB on each server and pass |
| **`sendfile` of its cached ranges to `/dev/null`, every 20 s** | Chosen (51f2e938). The kernel marks the pages as used, and copies nothing: 30 ms of CPU time per GB, or 1% of a core for a full disk |

It has its own goroutine, so that a long reload cannot let the other pages age. Of an oversized index it marks only the ranges that the disk keeps. Under a real shortage the pages are still evicted.

## Result

One run each on 16 machines, which were not the same ones.

| In the main job | The limit on other files | Marking |
|---|--:|--:|
| Read again in one pass after about 6 minutes, GB: median; worst machine | 0.9; 2.1 | 0.16; 1.1 |
| Index lookups, % of the mean disk, over the windows | 4, rising to 12 | 1 to 2 |

**It does not stop the reclaim on those machines.** They still took about 1 MB a second from each index, and once comparisons and the copy of records had kept the disks busy
for 20 minutes, 1.7 GB of the median index had to be read again, with lookups at 11% of a disk.
We left the machines' settings alone. On one host that does not reclaim, at a tenth, nothing was read again in nine windows, and lookups took 0%; 95bcb5ed had 6 to 9% there, on another host.
No run has filled a server's cgroup for hours, so the protection against the log's pages rests on the kernel's LRU order, and is not measured.

## The heap

The caches were within their limits: 3.3 GB are less than the 4.3 GB that the index's share leaves. But the heap could double, so large configured caches, or little memory, broke that calculation.
Since dc9da77b its garbage is at most an eighth of the memory, or a fifth of the live heap. Default settings at full size do not reach that bound, and it was not measured alone.
