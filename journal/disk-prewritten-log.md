# Disk: one seek per commit

Status: current.

An `fdatasync` after an append also commits the filesystem's journal: 2 seeks on XFS and 3 on ext4. Writing into blocks that already hold
synced zeros changes no metadata.

## Choices

| Question | Options | Choice |
|---|---|---|
| Source of the blocks | Recycle compacted segments, which is free; or write zeros | Zeros. A torn group would leave stale bytes, which recovery must treat as damage, on all disks of a power cut at once |
| When | Always; on rotating disks; while commits are slow | While most commits take 1 ms or more and hold at most 512 KiB. On tmpfs a group is one entry, so padding would multiply the log. A rebuild writes large groups, where doubling the bytes costs more than a seek |
| Padding | Implicit after a flag; or an entry | An entry. A cursor can point at it, and every reader already skips entries |
| Size | The segment size at once; or growing | From 1 MiB, doubling. Otherwise 576 nearly idle disks on one host would write 4.5 GiB at each start |

The alternatives were rejected by these arguments and not built.

The unused zeros changed one rule of recovery. An invalid prefix has no size, so its range used to extend to the next valid prefix. In the
last group that range now always includes zeros, and damage would have passed as a torn write. Only the prefix's own sectors count.

`TestModel` found one bug at once: after a crash that left a segment of only zeros, the next run took its deleted file for a spare.

## Gain and cost

`test/harddisk cold`, XFS, single runs on a busy machine. The PUT median fell from 41 to 29 ms (266b448, 7e856d2), while the median of HEAD,
which shows the CPU delay, rose from 3 to 5 ms. With CPU priority it is 20 ms, against 61 ms for 586ee3e. Each disk writes 1.58 MB/s
instead of 1.29.

On a virtual flash disk with ext4 (4 servers x 12 disks, 8,000 requests/s, two runs each) the PUT median was 7.1 and 9.6 ms with
pre-writing, and 11.3 and 8.1 ms without: no difference beyond noise. On tmpfs nothing is pre-written, and `BenchmarkPutAndMark` has the
write amplification of 586ee3e and its CPU time within noise.

Marks used to get a commit 500 ms after the first of them, even if later commits had covered it. The timer now looks at the oldest
pending entry. That saves up to 2 seeks a second, which is too little to measure here.

## The stall of 200 to 300 ms

Checkpoints and compaction were the suspects, and were not the cause of the stall that was traced. An emulator that logged each long flush
showed one of up to 183 ms on all 16 disks within 20 ms of each other. It wrote a few blocks at the start of each allocation group: XFS writes
back its metadata every 30 s, with one seek per modified group, and the 16 extent directories are in 16 groups. Filesystems that were
mounted together do so together, so no quorum conceals it. In that trace the groups had been modified by formatting. A file per shard
modifies all of them all the time, and containers rarely modify any; later writebacks touched three groups and took 25 ms.

The trace also showed a stall of this design. The zeros were written with `O_DIRECT` and synced only at the end, to save a seek per megabyte.
Between commits they collected in the drive's cache, and one flush took 50 ms. Each megabyte is now synced.

In 150 s of `cached` with `sweep_cycle: 10m` and `tombstone_age: 20s`, where overwrites keep compaction running, the worst p99 was 39 ms and
that of the worst second 63 ms.
