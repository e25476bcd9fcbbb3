# Giving a rebuild's sources less to do

Status: current. It refines [Sharing a hard disk by measured time](disk-time-shares.md), and [a later entry](rebuild-headroom.md) refines it.

## Problem

At [full size](full-size-run.md), the main job had a p99 of 118 to 147 ms at 40 to 52 MB/s, against 100 ms at 60. A model without CPU time promised 70 ms from three changes:
commits by deadline, short maintenance calls, and contiguous reads of the rebuild.

## Where the time goes

A temporary build logged each class of each scheduler on the 16 machines. The emulator's trace had hidden two consumers, because it classifies by directory and size.

| Source disk in the fault, % of its time | 16 machines, before | A tenth on one idle host, after |
|---|--:|--:|
| Small reads | 35 | 36 |
| Commits | 22 | 23 |
| **The rebuild** | **13 to 21** | **34 to 38** |
| Index lookups, and reading the index again | 7 to 15 | 0 |
| The sweep | 4 to 6 | 0 |
| Pre-written zeros, without their journal commits | 0 to 5 | 0 to 3 |
| Idle between calls | 6 to 13 | 3 to 5 |

The rebuild gets what all others leave, so each 1% of a disk is about 1.7 MB/s. The largest levers were therefore outside the scheduler.

| Change | Gain by itself |
|---|---|
| [The index stays cached](index-residency.md) | 7 to 15% of each disk on those machines |
| A scheduled sweep waits for a peer's rebuild, within its cycle (150d89cc) | 4 to 6% of each source. In three windows with and three without it, the index's evictions concealed any change of the rate |
| Zeros are synced in steps of 3 MiB while the disk heals (150d89cc) | 2.5% of each source, by calculation: a step costs two seeks whatever its size |
| A holder rotates the disks that it asks for shards (67e6b7aa) | Only while a disk copies its records. Its four successors had made 39 small reads a second, and the others 22 |

The sweep's wait ends with its cycle, because a rebuild can be stuck. The larger steps apply only beside healing, since they would lengthen the tail of a healthy disk.

## The scheduler

A long read used to yield after four seeks, less one for each waiting read, and then went to the end of its queue. We gave the policy ten parameters, and searched them by evolution in the
set model of `scheduler/set_test.go`, with 150 virtual seconds a point and about 550 points. *Pieces* is the data between two seeks of a source.

| Policy | Contiguous: range; PUT p99 in ms, at MB/s | Pieces of 4.5 MiB |
|---|--:|--:|
| Before | 84; 90 at 78 | 85; 86 at 73 |
| With a limit of 62 MB/s | 84; 84 at 63 | 84; 82 at 62 |
| An interrupted read resumes first | 84; 90 at 81 | 86; 86 at 73 |
| A: the best for both kinds of data. Reads have a deadline, and commits a late one | 80; 80 at 74 | 82; 80 at 67 |
| B: deadlines for both, a commit before a turn that would be short, and a yield at any slice | 78; 81 at 70 | 80; 81 at 56 |
| B, with an earlier deadline for commits | 73; 79 at 60 | 74; 79 at 49 |
| **B, but the last 2.5 MiB of a read do not yield** | **83; 82 at 74** | **86; 82 at 69** |

At the earlier deadline, the parts gained this much each: resuming first 5 MB/s, continuing a turn with the next batch 4 MB/s, and the commit before a short turn 4 ms and 2 MB/s.
Slices of 512 KiB gained 1 ms for 4 MB/s.

| One run each | Before | A | B |
|---|--:|--:|--:|
| `test/transfer`, interleaved uploads: range; PUT, at MB/s | 77; 89 at 68 | 73; 79 at 67 | 69; 77 at 69 |
| A tenth on the emulator, alternating in one rebuild: worst p99 at MB/s | 109 at 64; 101 at 63; 94 at 66 | 97 at 69; 100 at 63; 94 at 67 | 93 at 64; 92 at 66; 97 at 59 |
| The writes' p99 in those windows | 97; 94; 94 | 92; 88; 86 | 93; 86; 86 |

We first chose B. `TestOnePolicyServesClientsAndARebuildOnEveryDrive` refused it: on pieces of 4.5 MiB it splits each into two turns, and the slow drive fell from 44 to 37 MB/s. The seeded data
is contiguous, and would never have shown that. So a read now finishes whatever takes less than a seek. A and B were settings of the temporary build, and have no commit.

## What stands in the way of 80 ms

**We expected 15 ms from deadlines, and got 3 to 8.** All policies lie near one curve, on which 5 ms cost about 10 MB/s. The slowest 1% of the GETs wait 45 ms for other small reads,
24 ms for two commits and 30 ms for one turn. The first is a random burst on a disk that is 96% busy, which no order of the calls removes.

- *Contiguity* was already there: a turn reads about 3 MB, which is less than a batch. Only aged data would gain from it, by 6 to 14 MB/s in the model.
- *Shorter maintenance calls* are the wrong direction in the fault, where their seeks matter and their length does not.
- *Decoded ranges* are 117 of the set's 406 small reads a second. Half of them could come from the disk that is being rebuilt, once it has the shard. That is 2.5% of a disk on average, and was not built.

What remains is to take the commits off the disks, which [flash](disk-flash.md) does.
