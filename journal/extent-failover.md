# A disk that fails during an upload or a read

Status: superseded by [Uploads that do not depend on the slowest server](extent-spare-shards.md), except for reads.

## Problem

A 12+4 extent must be durable on all 16 disks. One disk that dies or stalls in mid-upload must neither fail
the upload nor delay it by much more than a second, and the client's body cannot be read again.

## Options for uploads

| Option | Result |
|---|---|
| End the extent at the last stripe that all disks acknowledged | Wrong: those stripes were not synced on the failed disk, so the extent has 15 durable shards and survives only 3 losses. |
| Keep each extent in memory until it is committed | Limits extents to about 12 MiB. A 7 TB disk would hold 7 million files; at an estimated 35 ms each, a rebuild takes 68 h. Not built. |
| Always use 11 data shards | 9% more space for all data, and a second failure still needs another mechanism. Not built. |
| **Commit on the remaining disks, read the extent back, and encode it again** | No cost without faults. The delay is bounded by the extent size, 128 MiB. |

The same code handles a disk that leaves between UploadPart and CompleteMultipartUpload. That case copies
every affected part, so completing a very large upload can outlast its client. Storing only the missing
shard, as an extent of its own, would write one twelfth of that but still read everything; it was not built.

## Reads

A hedge of a small range costs 12 reads, so the budget is counted in shard reads (5%), not in hedges.
Unresponsive servers are skipped regardless of the budget. The first version would have decoded every read for
3 s after the gateway's own pause, because all disks then appear stalled; this was found by review. Disks are now
avoided only while at most `m` appear stalled.

## Measurements

16 server processes x 4 disks on tmpfs, a shared host, 256 KiB units, single runs. No request failed, and no
answer was wrong.

| Case | Median | Worst |
|---|--:|--:|
| 256 MiB PUT, one client, 4 operations | 598 ms | 655 ms |
| The same, another server paused (SIGSTOP) | 565 ms | 918 ms |
| The same, another server killed | 606 ms | 999 ms |
| 200 MiB range, one server down and a second killed | 240 ms | 279 ms |

| 64 KiB ranges at 2,800/s for 6 s | p50 | p99 | Maximum | Hedges | Decoded ranges |
|---|--:|--:|--:|--:|--:|
| Healthy | 2.1 ms | 4.2 ms | 11 ms | 0 | 0 |
| One server paused for 5 s | 2.2 ms | 6.7 ms | 20 ms | 55 | 1,074 |

The 75 requests sent to the paused server itself are excluded. During the pause, 8% of ranges are decoded from 12
disks, which is what raises p99. A range costs about 0.8 ms of CPU at 10,000/s, 39% of it in system calls.
