# Rebuilding hard disks at the peak load

Status: current.

## Problem

At commit 586ee3e, `test/harddisk/run fault` gave a worst p99 of 590-721 ms beside a rebuild of 12 MB/s, and an idle rebuild
ran at 41 MB/s. The targets are 100 ms at 55 MB/s, and 140 MB/s.

## Method

XFS on emulated disks, without encryption, on a 32-core host that other jobs kept at a load average of 40 to 95. Each cell is
**one window**: 5 s when idle, and 10 to 30 s in the fault, where the p99 of ranges rests on 8 to 23 requests. Differences below
about 15 ms or 5 MB/s are noise. A temporary build changed one parameter between windows of the same rebuild, and timed
each stage of a batch.

## Each change

| Change, added to those above | Commit | Idle, MB/s | Fault, MB/s | Worst p99, ms |
|---|---|--:|--:|--:|
| Containers and the disk scheduler; shards repaired singly, in key order | cc5b197 | | 17 | 126 |
| Batches of 4 MiB in a peer's physical order, 6 in flight | 25a3a17 | 73 | 28 | 92 |
| Shards padded to a whole block | 4a36bca | 84 | 29 | 89 |
| 10 to 12 batches in flight | 5007acb | 99 | 50 | 106 |
| Two batches per flush of the target under load | 4a36bca | | 55 | 97 |
| Multipart layouts read in batches, from peers only | 5007acb | 111 | | |
| 20 batches in flight; floor lowered from 72 to 62 MB/s | 5007acb | 121 | 54 | 87 |
| The least busy sources instead of random ones; 1 s of burst | 397f93e | 135 | 54; 62 | 122; 110 |
| 32 batches in flight | e13a045 | 142 | | |
| Under load: 2.75 MiB batches, 6 MiB flushes, two spare sources for ranges | 695f19b | | **61; 59** | **88; 98** |

The window for padding also had less background writing on the sources, so its gain is an upper bound.

## Wrong guesses

- **That source seeks were the only limit.** After batching, the sources spent a quarter of their time on the rebuild. A batch
  takes 0.5 to 1 s through two busy disks, so six in flight gave 30 MB/s at any duty cycle.
- **That the target only writes.** It did 16 read seeks a second: its own shard of each multipart layout.
- **That balancing the sources would also lower the p99.** It delivered the floor, and thereby kept every disk saturated.
- **That larger idle flushes help.** 64 instead of 32 MiB gave 141 against 142 MB/s. Both sides are 90% busy by then.

## Where the slow ranges were

Range reads are the worst operation. Logging each read of a range for 14 s gave, at about 60 MB/s:

| p90 in ms (reads above 90 ms, of about 1,100) | Decoded: its server is paused | From the disk being rebuilt | From another disk |
|---|--:|--:|--:|
| 4 MiB batches, flushes of up to 8 MiB, **14 sources asked for 12** | **69 (1)** | 101 (8) | 58 (1) |
| 2.7 MiB batches, flushes of up to 5.4 MiB | 98 (10) | 84 (4) | 57 (8) |
| 4 MiB batches, one per flush | 85 (3) | **79 (0)** | 57 (2) |

One batch per flush could not keep up: its queue grew to over 1 s. The smaller batches with two spare sources were chosen.

## The curve

One server is paused. The points come from different commits of the table above; `test/harddisk/run curve` measures all with one.

| Rebuild, MB/s | Worst p99, ms | `seek-model.py`, ms |
|--:|--:|--:|
| 6-7, the lowest throttle | 57; 70; 74 | 45, without a rebuild |
| 24-34 | 89; 89; 92; 106; 115 | 63, at 28 MB/s |
| 59-61 | 88; 98 | 72, at 56 MB/s |

Writes match the model (63-69 against 72 ms). Reads are twice as slow as in it (ranges: 88-98 against 46 ms).

## Whole passes without clients

One run each, with 5.2 GB per disk and the last fix of the next section.

| Pass | Result |
|---|---|
| Replacement to `healthy` | 49 s: 8,100 records/s, then 136 MB/s of extents (143 without their first and last 3 s). ETAs from 10% on were 0.77 to 1.30 times the truth |
| Sweep | 108 MB/s, or **18 h for 7 TB against a target of 15 h** |

The sweep reads 126 MB/s, probably because it reads the log twice: once for the keys and once for their shards. The disk is idle
for a fifth of the time, and reading does not overlap verification. Neither was changed.

## Pacing

A server's request latency hardly shows one busy set among 36, so polls now carry each disk's own p99. Its target is absolute
(45 ms): relative to an idle hard disk, a single healing read already exceeds any tolerance, and the rebuild would never speed up
off-peak. The off-peak increase and the higher floor after several losses are tested only in virtual time, not on emulated disks.

The first version counted every commit as client I/O, including those of compaction and of the healers' own cursors. An idle
set then fell to the floor. A disk now reports a latency only while it has client reads or its change log grows (8ef72ae).

| Idle rebuild | Before | After | 586ee3e |
|---|--:|--:|--:|
| Hard disks, extents, MB/s (the run before followed a fault run; the one after did not) | 90 | 136 | 41 |
| tmpfs, 100,000 small objects, per second: just after loading | 15,100 | 18,800 | 27,800; 26,400 |
| The same, repeated | 21,300 | 37,300; 32,600 | 40,800; 43,800; 43,600 |

So small objects are rebuilt about a fifth more slowly than at 586ee3e, with 196-214 instead of 165-184 µs of CPU each. Those runs
include encryption at rest; its share was not measured.

The old floor of 72 MB/s was documented but never delivered. 62 MB/s is about what the disks have left at the peak.
