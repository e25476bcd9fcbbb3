# Pacing scans by disk time

Status: current.

## Problem

A background step paused for nine times its duration. That duration was the wrong cost in three ways:

- On a busy hard disk most of it is queueing. By calculation, the sweep of 17 TB needs 14% of a disk's time for its cycle, and could not even get the nominal 10%.
- A collector mostly waits for other servers. It removed [828 extents a second](contended-uploads.md#garbage), and above that its backlog grew.
- The scans of purges and drops had a fixed rate of 26,700 keys a second instead, whether the index was cached or not. The hourly purge of 50 million records took half an hour.

## Options

| Option | Result |
|---|---|
| Each reply carries the disk time of its request | Exact, but commits and combined reads have no single request, and every layer would have to pass it on |
| Each disk reports each task's time in its polls | A second late, so a task could saturate the disks for that second |
| The processor time of the worker's thread | Misses its other goroutines and the peers, and is not deterministic in the simulation |
| The task's time on the local disk, during the step only | Built first. In a test, 16 workers took 22% of a disk instead of 10%, because each overlooked the others during its pause |
| **The same until the pause ends** | Chosen, and within 2 points of 10% in that test. The disks of a set do about the same work, so the local one is a sample without delay |

`pace.Step` charges that time, but never more than the step's duration. No worker is therefore slower than before, and a worker with small steps cannot starve behind one with large steps.
Pebble passes no context to its reads, so they have one owner, and count for every step that they overlap.

**One heuristic remains.** No scheduler sees processor time or a task's part of a commit. A step is therefore charged at least a quarter of its duration on hard disks, and all of it on flash.
A cached scan takes 2 µs a key, so by calculation the purge scans 50 million records in 4 minutes on hard disks, and in 17 on flash.

| Rule | Effect |
|---|---|
| A sweep that is a tenth of its cycle behind gets three times the duty cycle, unless a disk of the set is lost | 27% of a modelled disk's time instead of 10%, in the tests |
| A collector with over 4,096 due extents is charged only disk time | See below |

## Garbage

`scripts/bench-garbage.sh` with one key of 129 KiB: 16 servers on tmpfs, an idle host with 32 cores, duty cycle 0.1. One disk collects a key, so this is the hardest case. Such a hot key is now stored inline,
which the measured build of dd032747 had switched off. The window is 20 s, from 55 s after the start.

| | 24e0adc0, 2,000 overwrites/s | dd032747, 2,200 overwrites/s, three runs |
|---|--:|--:|
| Extents removed a second | 828 (756-830) | 1,343; 1,580; 2,621 |
| Pending at the window's start and end, thousands | | 56, 101; 68, 71; 84, 64 |
| p99 of the overwrites, ms | 19 (18-20) | 91; 401; 125 |

**The target of 2,000 with a bounded backlog is not shown.** The mean is 1,850, and the window was too short: the search for garbage still pauses for up to 10 s, so extents probably become due in bursts of over 20,000.
At 2,200 a second, 99,000 extents are pending in a steady state, and no run was clearly above that. A run of several minutes would decide it. The overwrites also got slower. The servers used 22 to 24 of the 32 cores,
and the collector now works through each burst without a pause, but other changes lie between the two columns. There is no table of where this time goes.

One key remains limited to 2,900 extents a second by the collector's 131,072 candidates.

## One traversal

All scans share `pace.Step`, and those of the local index `Store.ScanPage`. Their cursors stay apart:

| Task | Cursor | Why not `local.Traversal` |
|---|---|---|
| Collection, transcoding | `local.Traversal` | |
| Sweep | Four stages, and its schedule | Three of them do not follow key order |
| Expiry | One for each bucket, with the revision of its rules | Its encoding must stay readable by the previous release, so a common one would add a second decoder |
| Moves | A record of the set | Another server must be able to take over |
| Purge, drop | None | Another disk runs each purge, and a drop is valid only for one incarnation. Both now take minutes |

I had hoped to delete more than I added, and did not.
