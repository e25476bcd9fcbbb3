# The main job at two and three times the peak load

Status: current. It refines [the scheduler's deadlines](disk-deadlines.md). **No physical disk was measured.**

## Problem

Without flash, the main job had 92 to 100 ms at 59 to 69 MB/s. The targets are 80 ms at 60 MB/s, 90 MB/s within 100 ms by `heal throttle`, 150 ms at 30 MB/s at twice the load (*2x*), and no failure at 3x.
On shared machines, the rebuild fell to 21 to 34 MB/s while the disks had time left.

## Methods

| Name | What runs |
|---|---|
| Event model | A temporary simulation of 14 sources and the rebuilt disk on `drivemodel`, with the policy as 15 parameters. 300 to 400 virtual seconds a point |
| Set model | `scheduler/set_test.go`: the real scheduler above 14 modelled drives, with pieces of 4.5 MiB. Three runs of 60 s a point; ranges vary by 4 ms |
| Emulator | `test/harddisk/full-size --scale 0.02 --memory-ratio 4 --warm-up-seconds 8 --load-factors N extents` on an idle host with 32 cores. A temporary build logged each scheduler call |

## Each change

Each row adds to those above. The figures are the set model's medians: the p99 of GET; PUT; range in ms, at the rebuild's MB/s.

| Change | Commit | 1x | 2x | 3x |
|---|---|--:|--:|--:|
| Before | 82b95de5 | 77; 83; 92 at 72 | 176; 97; 229 at 28 | 340; 104; 384 at 17, with many refusals |
| Up to 16 reads in the drive's queue | 7fb69be5 | 77; 83; 87 at 72 | **121; 105; 144** at 29 | 220; 155; 254 at 15, and a few refusals |
| Healing above its share does not overtake reads | 7f1aa46a | 76; 83; 86 at 71 | 109; 101; **130** at 29 | 224; 155; 260 at 15 |
| Deadlines grow with the reads' utilization | 7f1aa46a | 75; 84; 87 at 72 | 108; 126; 128 at **38** | 203; 163; 232 at 17 |
| Commits get a third of the time beside healing | 7f1aa46a | 80; **74**; 89 at 70 | 111; 107; 128 at 36 | 213; 159; 244 at 16 |
| The oldest read reaches the drive first | 4fb36c93 | **70**; 74; **79** at 69 | 104; 108; 125 at 37 | 207; 158; 239 at 16 |
| Up to 32 reads | badfec59 | | | No refusal in 4 runs, against 1 of 4 |

**The depth.** It was 4, because a deeper queue lets a heavy key's reads overtake a light key's. It is now the smallest backlog of a recently active key, and at least 4. Beside another key's burst, `test/load` has 65 ms against a limit of 150.
The cost is that a light key which reads a disk every 2 s keeps that disk at the old depth, so the heavy keys are then refused at 3x as before.

**The order of reads was the surprise.** With the same policy, the event model gave ranges 76 ms and the set model 86. The scheduler admits the waiting reads together, and Go runs the goroutine that it woke last
first. The drive starts with that read, and then serves the nearest, so the oldest was often the last. Starting the newest first in the event model gave 88 ms. The oldest now has a head start of 1 ms, while the drive seeks anyway.

**The window (e23f63a8).** A rebuild had at most 96 MiB in decoding. Time that a batch spends on slow machines left the sources without reads. That constant is deleted, and the adaptive window decides, within the 26 batches of a pass.
A source allocates buffers for only three of the waiting batches. A single repair now waits behind about 3 s of batches instead of 1 s.

| Event model, MB/s | 10 batches | 20 |
|---|--:|--:|
| Fast machines | 69 | 70 |
| One source answers 2 s late | 64 | 69 |
| Each batch spends 1 s; 2 s outside the disks | 54; 39 | 66; 59 |

**The rebuilt disk (76222575).** It holds a sixteenth of the keys, and each flush of a batch occupied it for 81 ms. Its reads had a p97 of 124 ms, against 70 on the sources, and set the p99 of GET. Flushes of 6 MiB gave 90 to 106 ms,
and GET 83 to 87 instead of 90. But each flush pays two seeks, so that disk then limited the rebuild to 58 MB/s. The flushes now have 7.5 MiB, and a backlog is copied to the page cache before the disk is taken. That copy was not measured alone.

**Idle time (1e38c623).** With the log on flash and a throttled rebuild, long turns save seeks that the disk has time for. Healing now yields after any slice while the disk idles for 15%. In the set model without commits
and cold GETs, ranges take 38 instead of 53 ms at 60 MB/s, and 44 instead of 54 at 100. The unthrottled rate falls from 169 to 165 MB/s. These are single runs.

**The throttle.** A floor above the default did nothing on hard disks. It now multiplies the deadlines and the flushes by the square root of its ratio to the default.

## Result on one idle host

Old and new alternated at 1x, with a warm-up of 11 s and one window of 30 s in each run. The new build also has the other changes up to badfec59, and the throttle. No answer was wrong.

| Each run | 82b95de5 | After | Target | |
|---|--:|--:|--:|---|
| **1x: worst p99, ms at MB/s** | 92 at 70; 101 at 73; 106 at 73 | **99 at 71; 99 at 67; 102 at 69** | 80 at 60 | **Missed; no gain** |
| Its ranges | 92; 101; 101 | 99; 99; 102 | | |
| Its GETs | 87; 90; 90 | 82; 84; 81 | | |
| Its slowest kind of write | 89; 93; 106 | 84; 86; 93 | | |
| 1x with `heal throttle --min 0.2` | | 99 at 83 | 100 at 90 | **Missed** |
| 2x | 242 at 21 | **145 at 33** | 150 at 30 | Met in one run |
| 3x | 5,581 of 100,000 requests failed | 299 at 9, and 1 failed | No failure | **Missed by one** |

The last two rows have one run each, before badfec59, with a depth of 16. In the old run at 3x, a third of the emulator's timers were late; an earlier one had 1.6% of failures.

| Where the time goes, % | Small reads | Commits | Healing | Zeros | Idle |
|---|--:|--:|--:|--:|--:|
| Source at 1x: before; after | 32; 33 | 24; 25 | 38; 36 | 1; 1 | 5; 4 |
| The rebuilt disk at 1x: before; after | 17; 19 | 28; 31 | 45; 43 | 1; 1 | 7; 5 |
| Source at 2x: before; after | 59; 57 | 20; 17 | 17; 20 | 3; 4 | |
| Source at 3x, after | 70 | 14 | 11 | 4 | |
| Slowest 1% of the ranges at 1x, after: ms of 120 | 59 | 29 | 28 | 1 | 3 |
| Of the writes: ms of 100 | 35 | 37 | 24 | 1 | 2 |

The rows at 2x and 3x are the scheduler's times, and the others the emulator's. All sources are alike: 25 to 29 small reads a second, with a p97 of 65 to 74 ms. **The disks are busy.** The limit at 1x is 65 ms at 60 MB/s.

**What stands in the way of 80 ms.** The set model promised 10 ms for the ranges, and the emulator gave none. A single read of a source has a p99 of 78 to 82 ms instead of 79 to 87, but ranges take 20 ms more.
Their p99 rests on 23 requests. About as many read the object's layout first, because a window begins with the pause that moves 16 of the 256 files to other holders, and 9 more are still uncached. That count is calculated.
Writes and GETs are at 81 to 86 ms, and each further 5 ms costs about 10 MB/s. A rebuild of 90 MB/s needs 35% of a source for its transfers alone.

## What was not built

| Idea | Event model at 1x, which has 77 ms at 70 MB/s | Why not |
|---|---|---|
| Merging settled parts into large extents | Pieces of 6 MiB: 80 ms at 68; of 12 MiB: 78 at 69; of 3 MiB: 84 at 57 | Concurrent uploads already store 8 parts adjacently, which is 5.8 MiB, and a deletion removes whole groups. Rewriting all data would gain about 1 MB/s |
| Flushing the rebuilt disk's data without the filesystem's journal | GET 71 instead of 76 ms | It needs a cache flush through an unrelated file, and GET is not the slowest operation |
| No pre-written zeros | 3 MB/s | Each commit would cost a second seek |
| Ranges from the rebuilt disk, once it has all popular shards | 10 MB/s | It needs a rebuild in the order of popularity, and that disk's reads are the slowest |
| Slices of 512 KiB; a second spare source; shorter deadlines | Within 2 ms, or 5 ms for 10 MB/s | They move along the same curve |

## The question for separate machines

Do the larger window and the deeper queue hold with 50 million records a disk, on machines that other tenants slow down? One host cannot hold the indexes, and has neither their delays nor their links.

## Where the time goes at full size: commit 26b5ff51

One run of `full-size --scale 1 --repeats 3 --load-factors 1,2,3 --warm-up-seconds 50 --records-seconds 210 extents records` on [16 machines and a client](full-size-run.md), all windows monitored. No answer was wrong, and no request failed or was retried in the stage `extents`.
The old build did not run on these machines. They were quieter than those of the last run: a cached GET had a p99 of 18 to 50 ms instead of 77 to 101. So this run does not show what the changes gained.

| Job | Each window: worst p99 in ms, at MB/s | Limit | Target | |
|---|--:|--:|--:|---|
| **The main job** | **120 at 55; 98 at 60; 135 at 52** | 65 at 60, by the model | 100 at 60, then 80 | **100 met in 1 of 3; 80 missed** |
| 2x | 174 at 28; 174 at 33; 176 at 27 | | 150 at 30 | **Missed** |
| 3x | 319 at 9; 307 at 7; 287 at 8 | | No failure | Met in all three |
| From a replacement until the disk votes, extrapolated from 144 s | **2.1 h, at 6,500 records/s,** after a first scan of 45 s | 64 minutes | 2 h | **Missed** |
| The fault meanwhile | 137 ms at 2,900 records/s; 141 ms without monitoring | | | |

| Phase, seconds | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| Seeding | 133 | 150 | 163 |
| Restart: ready | 47 | 51 | 51 |

| Mean disk, % of the time, second windows | Small reads | Commits | Extents | Index | Log: sequential reads; large writes | Idle |
|---|--:|--:|--:|--:|--:|--:|
| 1x | 34 | 26 | 33 | 2 | 0; 1 | 4 |
| Its rebuilt disk | 19 | 31 | 39 | 3 | 0; 0 | 9 |
| 2x | 61 | 14 | 17 | 2 | 0; 1 | 5 |
| 3x | 70 | 11 | 12 | 3 | 0; 2 | 2 |
| The record copy | 31 | 40 | 0 | 13 | 10; 1 | 7 |
| Its new disk | 0 | 52 | 0 | 4 | 0; 33 | 12 |
| Slowest 1% of the ranges at 1x, ms of 115 | 41 | 30 | 36 | 2 | 0; 1 | 4 |
| Of the writes, ms of 101 | 35 | 26 | 33 | 3 | 0; 0 | 4 |

In that window at 1x, the median request took 12 ms. The median machine computed on 1.1 of its 8 cores (90%: 1.4), and sent 51 MB/s (90%: 62). **The machines are on disk again.** The rebuilt disk idles for 7 to 11% of the time, where it had
idled for 25%. A server's resident memory reached 3.4 GB, as before the larger window.

**Why the last ones were last.** In the third window at 1x, other tenants took up to 3.8 cores of a machine, against 1.5 in the second. In the first and the third, 14 and 11 of the 22 or 23 slowest ranges lay in the 5 s after the pause began.
Without the first 10 s, their ranges have a p99 of 106 instead of 121 and 117 ms. Only 0 to 5 of the slowest were the first range of their file, so the start of the pause matters more than the uncached layouts.

**What stands in the way.** At 2x, small reads take 61% of a disk, against 57% on the idle host, and the machines add their own delay. Almost a third of those reads decode ranges. The record copy was not changed:
lookups in the index take 11% of a source meanwhile, as much as the copy's own reads. What limits its rate is not known.

## What must keep holding

One run each of `test/harddisk/run` at 6694437d on an idle host, with encryption. No request failed, and no answer was wrong.

| Scenario | Worst p99, ms | Limit |
|---|--:|--:|
| `cold`, 30 s | 52; it was 59 | 60 |
| `cleanup`: during the 3.7 s of deletions; the purge | 126; 56 | 150 |
| `reboot`, one server at a time: during its 93 s; the next 20 s | 70; 90 | 100 |

The reboot of all servers at once was interrupted for lack of time. `bulk` and `burst` were not measured again on the emulator.
