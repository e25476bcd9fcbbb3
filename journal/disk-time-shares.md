# Sharing a hard disk by measured time

Status: current, except for [the length of a turn](disk-deadlines.md).

## Problem

On the `datasheet` drive, the fault had a worst p99 of 240 to 471 ms at about 40 MB/s. The [old scheduler](disk-scheduler.md) had deadlines
in milliseconds, fitted to seeks of 8.33 ms. Reads could overtake commits and healing for 45 to 50 ms. One commit and one healing read
now took 37 ms together, so a backlog of reads got little more than half of the disk. All reads were also in one queue, whoever sent them.

## Methods

| Name | What runs | Length |
|---|---|---|
| Set model | The scheduler above 14 modelled drives, as in `scheduler/set_test.go`. No rebuilt disk, network or CPU | 100 to 300 virtual seconds. Ranges vary by about 4 ms, rates by 1 MB/s |
| Virtual cluster | `test/transfer`, with an object cache of 1 MiB, so that ranges need no other read | 30 virtual seconds |
| Emulator | `test/harddisk` on an idle host without encryption. A temporary build changed one parameter between windows | 20 s |

Each figure is one run unless several are given. [The published table](second-format-results.md#hard-disks) has the final runs.

## The policy, in the set model

Each group changes one parameter. The others were not yet final, so compare only within a group. The chosen value is bold.

| Parameter | Value | Range p99, ms | PUT p99, ms | Rebuild, MB/s |
|---|---|--:|--:|--:|
| Reads in the drive's queue | 1; **4**; 8 | 123; 93; 92 | 97; 99; 100 | 81; 82; 82 |
| Share of commits | 0.15; 0.2; 0.3 (**0.25**) | 92; 93; 102 | 119; 99; 79 | 87; 82; 71 |
| Share of healing | 0.1; 0.2; 0.3 (**0.15**) | 83; 87; 105 | 95; 96; 97 | 76; 76; 77 |
| Turn of a long read, in seeks | 2.5; 3; **4, less one for each waiting read** | 88; 93; 83 | 85; 86; 86 | 65; 69; 67 |
| Contiguous MB of a healing read | 2.3; 4.5; 9 | 84; 92; 94 | 92; 96; 97 | 60; 79; 82 |

Healing uses about half of a source's time, because it gets what reads and commits leave. Its share matters only under overload.
Beside another owner's burst, depths of 1, 4 and 8 gave that owner 785, 1,107 and 1,404 reads a second, and the pipeline's ranges 57, 135 and 194 ms.

These were built and removed:

| Idea | Result |
|---|---|
| Idling between commits, since they fill a healthy disk's time | Ranges 41 instead of 42 ms, PUT 39 instead of 31. A read waits for at most one commit anyway |
| Committing early, before a healing read that would make the commit late | 3 ms for 5 MB/s, no better than a larger share |
| Ending a turn by the age of the oldest read | The same curve as a fixed turn |
| Limiting the rebuild to 64 MB/s | Ranges 88 instead of 87 ms, PUT 91 instead of 96 |
| Letting the drive's queue drain before a commit is due (reverted in f51fabb) | Ranges 98 instead of 89 ms, PUT 83 instead of 86 |

The last one answered a wrong signal. `modeldisk` forgot the size of a renamed file, and so charged each commit a second seek.

## Outside the scheduler

With the new policy, the emulator gave 103 to 109 ms at 58 to 66 MB/s.

| Finding | Change | Own gain |
|---|---|---|
| The rebuilt disk spent 47% of its time on 43 MB/s, with 29 ms of seeks in each flush | Flushes of 9.5 instead of 6.5 MiB | Not measured alone. 15 and 20 MB gained nothing more |
| Sources read 3 MB for each seek, and often had no healing read waiting | Batches of 9 MiB; 96 MiB in flight | 54 to 58 MB/s; 51 to 58 MB/s, in the virtual cluster before the correction of `modeldisk` |
| Ranges waited for the rebuilt disk's flushes, or made it repair single shards | They are decoded while it reports the rebuild | 96 and 98 ms at 63 to 64 MB/s, against 96 and 103 at 60 to 62, in the virtual cluster. **This is weak** |
| Manifest writes had a p99 of 103 ms, and other writes 91 | 12 commits of a key in flight on hard disks | Not measured alone |
| Reads and maintenance ran between a segment's directory sync and its first commit | One call does both | PUT p99 beside a burst of writes: 179 to 203 instead of 322 to 413 ms, five runs each of `test/load` |

## Mechanisms switched off

| Mechanism | Result | Decision |
|---|---|---|
| Newest read first | `TestDiskRecoversFromStallDespiteRetries` passes without it, since no read now waits long | Deleted |
| The pre-write score | Always pre-writing, `BenchmarkPutAndMark` on tmpfs writes 2.1 to 2.3 instead of 1.21 bytes per byte, in three runs | Kept |
| Aligned commits | They apply only to SSDs, and were not measured again | Kept, on [their earlier figures](blocking-disk-calls.md#aligned-commits) |
| Hedges of late reads | Virtual cluster: ranges 97 ms at 64 MB/s without them, 96 and 98 ms with them, and 103 ms at 59 MB/s with 0.4 times the delay | Delays unchanged. They gain nothing in this fault, which has no degraded disk |
| A second spare source for a decoded range | 103 ms | Not added |

## Slow and busy

The watchdog saw only calls above 250 ms, so a disk with 100 ms a read was never slow. The scheduler knows each call's disk time, which
excludes both its own queue and the drive's. Reads and commits have separate scores, because fast commits would conceal slow reads.
Of overlapping calls only one counts, because one stall of the process lengthens them all. Only unit tests cover the threshold for reads.

## Result

At 020ee51, with encryption, the fault has 98 to 101 ms at 58.5 to 59.8 MB/s, just outside the goal of 100 ms at 60. We had expected about 65 MB/s. The
last changes were chosen in the two models, which have no CPU time, and were not run on the emulator before. Decryption and copying happen while a read
holds the disk; their cost was not measured. Without a fault, ranges take 55 to 62 ms, as before and against 42 in the set model. The cause was not found.

Running two variants on one host at a time was a mistake: in three of four, the p99 of HEAD rose from 10 to about 50 ms. The set model gives 59 ms at
103 MB/s for the `flat` drive, and 122 to 134 ms at 44 MB/s for the slower one.

## Not built

- **Reading a source's waiting batches in offset order.** After deletions, a source reads only about 2 MB for each seek. The emulator charges a full seek for
  any gap above 4 MiB, so it would show little gain. A physical drive might show more.
- **Small bodies on flash.** With them and a turn of two seeks, the set model gives 57 ms at 150 MB/s, against 65 ms at 107 with only commits on flash. The rebuilt
  disk would also need far larger flushes.
