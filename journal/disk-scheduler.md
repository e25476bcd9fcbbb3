# Disk: one I/O scheduler

Status: superseded by [Sharing a hard disk by measured time](disk-time-shares.md).

On `test/harddisk`, 586ee3e had a worst p99 of 209 ms in `cold` and over 1 s in `bulk`. Each kind of I/O had its own concurrency limit, and
commits, checkpoints and extent syncs had none, so the device's arrival order decided who waited.

## Recognizing a hard disk

Superseded by [a measurement at the first start](disk-media.md).

| Signal | Verdict |
|---|---|
| The kernel's `rotational` flag | Virtual disks set it for flash, and the benchmark switches its delays on while the servers run |
| Duration of a sync | Several milliseconds on virtual flash that reads in parallel. A queue depth of 1 would hurt there |
| **Duration of reads** | Chosen. About 12 reads of at least 4 ms switch to rotating, and as many fast ones switch back |

The first two were rejected by reasoning. A disk that only writes keeps its last decision, which is flash after a start.

With a depth of 1, a cached read must not wait behind a seek; Pebble issues thousands in one checkpoint. `mincore` tells whether a range is
cached. `RWF_NOWAIT` was not used, because it may start the read outside the scheduler.

## Policy

Tuned on a throwaway model in virtual time: the real scheduler, 16 disks with the emulator's costs, one set's share of `pipeline`, one seek
per commit and per small read, 100 s per row, one run each. *Hot* is a key whose writes wait for the previous commit. p99 in ms:

| Load | Policy | PUT | Hot | Range | Rebuild, MB/s of 57 |
|---|---|--:|--:|--:|--:|
| Cold | Arrival order at the device | 26 | 45 | 34 | |
| | Reads yield to commits for 10 ms | 22 | 36 | 38 | |
| | Reads and commits in arrival order | 23 | 36 | 30 | |
| | **Commits yield to reads for 10 ms** | 24 | 37 | 26 | |
| Bulk | Arrival order at the device | 48 | 76 | 43 | |
| | Bulk yields for 20 ms | 32 | 45 | 37 | |
| | **The same, and commits yield to reads** | 36 | 57 | 31 | |
| Fault | Arrival order at the device | 132 | 221 | 118 | 56 |
| | Healing yields for 5 ms, 2 MiB reads | 53 | 87 | 76 | 48 |
| | **The same, 4 MiB reads** | 56 | 92 | 84 | 57 |

Two first guesses were wrong. Preferring commits gained writes nothing, because they wait for only 12 of 16 disks. Splitting healing reads at
2 MiB gained 5 to 8 ms and missed the rebuild rate. A group is sealed when its commit starts, not when it is queued.

## On the benchmark

XFS, single runs of 30 to 40 s on a busy 32-core machine. The p99 of HEAD, which needs no disk, shows the delay from other work.

| `cold` | Worst p99, ms | PUT p99 | Range p99 | HEAD p99 |
|---|--:|--:|--:|--:|
| 586ee3e | 209 | 135 | 61 | 6 |
| With the scheduler (43d3af6; reads yield to commits) | 123 | 74 | 123 | 14 |
| And whole bodies, containers, one hedge budget (266b448) | 78 | 75 | 78 | 29 |
| And the pre-written log (7e856d2) | 69 | 69 | 67 | 31 |
| And arrival order; the benchmark has CPU priority | 40 | 31 | 40 | 7 |

By itself the scheduler halved the p99 of writes and doubled that of reads: with 4 seeks per GET and 2 per commit, the disks had no time
to give. The last binary has a worst p99 of 50 ms in `bulk`.

Arrival order was chosen for hot keys. Once a key's commits were pipelined, they were no slower than other writes, and range reads had the
worst p99. Commits now yield to reads for 10 ms. p99 in ms, one run each, on binaries that also differ in other commits:

| | `cold`: range | PUT | `fault`: range | PUT | Rebuild, MB/s |
|---|--:|--:|--:|--:|--:|
| Arrival order (`fault` from two points of `curve`) | 40 | 31 | 122; 110 | 75; 69 | 54; 62 |
| **Commits yield** | 33 | 28 | 93 | 67 | 61 |

On ext4, `cold` had a worst p99 of 49 ms with arrival order.

## Page cache and default caches

On a rotating disk, large reads use `O_DIRECT`, which costs one copy. Dropping the pages after a buffered read would leave the kernel's
readahead outside the scheduler. Flash keeps buffered reads: an index miss is cheap there.

The default caches are 1/16 (objects) and 1/32 (index blocks) of memory. They are in the Go heap, which can double them. On a server with
128 GB that leaves 104 GB, for an index of 77 GB. These fractions are computed, not measured.

With `--evict-index` and an `index_cache` of 8 MiB, an estimated half of the index, `cold` needs 0.41 read seeks per request instead of
0.25. The p99 of HEAD rises from 7 to 36 ms, and the worst p99 from 40 to 64 ms (arrival order, one run).
