# Disk: 30 minutes with all background work

Status: current.

Runs of a minute end before compaction or a purge starts. `test/harddisk soak` runs `cold` with encryption, a continuous sweep, purges after
2 minutes and a deleted large object every 2 s. The goal is no 10 s window with a worst p99 above 100 ms.

## Cached index

The only idle machines had 8 cores. The benchmark used 92% of them: plain `cold` has a worst p99 of 59 ms there, against 36 on 32 cores, and
a HEAD, which needs no disk, took 6 ms at the median. The first run also swapped in its last minutes. **The goal was missed there.**

| Run | Median window, ms | Worst window | Checkpoints | Compacted segments | Verified MB | Purged tombstones | Removed extents |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before 8967253 | 86 | 254 | 74 | 92 | 746 | 975 | 55 |
| With it | 87 | 319 | 68 | 90 | 4,780 | 1,000 | 55 |

Counters are per disk. No request failed and no answer was wrong. In the first run the windows before the first compaction (72-129 ms) were no
better than the later ones, and the worst were in the last three minutes. In the second they were in minutes 4 to 7, so background work is not
ruled out as a cause. Of 180 windows, 56 and 67 exceeded 100 ms.

A third run, of 8c1f784, had 12 cores of a host whose other 20 had a load average of 200 to 300. 8% of the emulator's timers were over 1 ms late. The median window had 62 ms and the
worst 5,505. The bad windows did not follow compaction: the first two minutes had none and reached 143 ms, while many windows with 20 or more compacted segments had 38 to 47.

A fourth, of dc9e6e3, had all 32 cores, and 0.4% late timers. The median window had 40 ms. **Two of 180 missed the goal**, with 101 and 104 ms. Each disk did 70 checkpoints,
compacted 90 segments and verified 11 GB. The 30 windows above 62 ms fall on a period of about 30.2 s, with and without compaction. That suggests
the metadata writeback of XFS, which runs every 30 s outside the scheduler, and at the same time on disks that were mounted together. It was not verified.

## Half of the index cached

`--evict-index` with an `index_cache` of 8 MiB, on the same machines, for 8 minutes. A first attempt ended with a 503 after 344 s. Goroutine
profiles of the second showed the disks saturated during every compaction, of the log or of the index. All index reads have the priority of clients.
Reading Pebble's source showed a third cause: `Get` skips the filters of the last level, so each new key read a block on all 16 disks.

| Change in 8967253 | Index reads in `coldindex_test.go` before | Limit that the test now requires |
|---|--:|--:|
| Lookups use the last level's filter | 1,021 for 1,000 absent keys | 50 |
| Log compaction sorts its keys, and pauses after a seek | 4,258 for 4,000 entries | 1,000 |
| Index compaction reads 1 MiB at a time | 256 | 60 |

| Run | First 3 minutes, ms | Later windows | Verified MB per disk | Failed requests |
|---|--:|--:|--:|--:|
| Before | 112-1,032 | 125-892 | 160 | 0 |
| After | 70-125 | 115-15,466 | 904 | 4,450 |

The start improved, and the rest got **worse**: the set repeatedly collapsed for 20 to 60 s. The runs also differ in a faster sweep and other changes, and
were not repeated. In the collapses, most queued calls were clients' shard reads, many more than the load requires, and few belonged to compaction.
Our guess is that a read which avoids a slow disk, and so costs 12 index misses and 12 shard reads, sustains the overload. Index reads also cannot be cancelled.
That guess was [mostly wrong](disk-overload.md).

## Power loss

8 one-core machines with two encrypted disks each, four of them with flash, and pre-written segments with direct writes. In 330 s, all lost power
four times and single ones six times. 112,934 operations of `checkhistory` were linearizable. `pipeline` had no wrong answer in 159,960, and 1,025 objects of
128 KiB to 8 MiB read back correctly. About 3% of the requests failed. No disk reported damage or rebuilt its index, and a sweep
found no corrupt shard. This kind of power loss keeps unsynced direct writes and tears no block; only the in-memory crash tests cover those cases.
