# A deleted small object stays in the log

Status: current. Fixed by dirty segments, below.

**Found by** a model's review of the documented limits (`deleted-small-object-stays-on-disk`). No request can read it, and the manual promised no time limit.

**Cause.** A segment is compacted for its amount of garbage, not for the age of that garbage.

**Rejected by reasoning.** Overwriting the entry in place writes one offset of an encrypted file twice, and can destroy its
neighbours in the sector at a power loss. A fixed deadline for compaction rewrites a segment of 256 MiB for one entry, and so the whole log in each period under scattered deletions.

**Built, and not kept.** A cyclic pass examined one segment every 30 s at most, and 256 KiB a second on average. It compacted a segment that held a shard to which the index no longer referred,
and remembered the clean ones in memory. It needed about 70 lines and no format change, and passed the scenario in its one run. But:

- Its compactions add checkpoints to a hard disk with few writes, which failed `TestRotatingDiskPostponesOnlySmallCheckpoints`.
- Under scattered deletions or overwrites each disk rewrites up to 22 GB a day, and each restart reads the log again.
- One cycle over a log of 1 TB takes 44 days, so it gives no useful bound on a large disk.

It changes the background I/O of every disk, and we had no time to run all fault and load tests with it. Recording in the index which segments hold deleted shards would avoid the reads.

## Dirty segments

Each checkpoint now keeps, for each segment, the shard bytes that were appended less those that the index references, and the time at which that became positive.
The segment's garbage could not serve: marks and padding make it positive for every segment. The count is exact and needs no read, because a checkpoint already reads each row that it replaces.
A segment is compacted 20 to 25 days after that time, so there is no pass and no cursor to lose.

| Design, with 50 million objects of 15 KiB in a log of 240 GB [calculated] | No deletions | One deletion, then the command | Deletions in every segment |
|---|--:|--:|--:|
| Rewrite every segment of a certain age | 240 GB a cycle | 240 GB | 240 GB a cycle |
| The cyclic pass above | Reads 240 GB a cycle | Reads 240 GB, writes 256 MiB | 240 GB a cycle |
| Dirty segments | Nothing | 256 MiB | 240 GB a cycle |

The last column is the price of the bound, whatever the design: 900 segments get a deletion within 20 days at 0.003 deletions a second. With a mean cycle of 22.5 days it is 125 KB/s of reads and of writes,
0.2% of a hard disk's time at 150 MB/s, and 26 index rows a second. A log that also holds 1 TB of small extent shards costs five times that. Ordinary compaction does a part of this work anyway.

**What else keeps content.** A disk that has lost the commit mark of a deletion keeps the previous revision as live, until the sweep comes by after up to 14 days. With the 25 days
that exceeds the limit, so a search of the local index every 2 days replaces that wait.

**The command** is the only coordinator of its phases, and the servers forget it after a minute without a poll. Storing the request on each disk, like a sweep's, would not give the barriers:
one disk collects an extent for its whole set, and the others must not compact their logs before that. After a restart, the next poll repeats the phase, and skips the segments that are clean by then.

**Not covered.** Names and metadata are also in the index, whose tables Pebble rewrites on its own schedule. Bounding that needs a rewrite of the whole index in each cycle.

**Two waits in a row.** A pack waits 20 days for further deletions. One with shards of up to 256 KiB is in the log, where it would wait 25 more. The first test missed that, because another dead shard
had made its segment due at about the right time. Such a pack has at most 3 MiB, and now waits 1 day.

## The command's time

At da7b1ea6, with 4 local servers on tmpfs, 6 shared cores and 40,000 objects of 15 KiB, so 605 MiB on each disk. A search of the files found the content before each run, and not after it.

| Before `skerry heal compact` | Time | Written by one disk |
|---|--:|--:|
| No deletion | 5.8 s, its fixed waits | Nothing |
| One deletion (3 runs) | 8.2, 6.7, 7.3 s | 11, 18, 25 MiB |
| 400 deletions, in every segment; the command names one key | 7.8 s | 8 MiB |
| The same without an argument (3 runs) | 13.4, 13.5, 12.9 s | 625, 619, 612 MiB |

The second row grows, which we had not expected. A segment's first marks belong to records at the end of the previous one, and compaction copies such a record with its mark.
The old entry is then a dead duplicate of live content, so the previous segment is dirty for the next run. Each entry is copied that way only once. No hard disk was measured.
