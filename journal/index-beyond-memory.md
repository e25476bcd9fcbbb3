# Index: when it exceeds the memory

Status: current.

## Problem

With half of the index cached, the fault's p99 was 934 ms instead of 98. At the full count, where 8726206 has memory for about half, index lookups took 52% of each disk's time even without a fault.

| Reader | Seeks with half of the rows in memory (calculated) |
|---|---|
| A cold GET or HEAD | 2.5, because five disks look the key up. All disks kept their newest tables, and so the same half |
| A LIST | 2.5 or more in each of 36 sets |
| A new key | None while the table's filter is in memory, which nothing ensured |
| The compaction of the log | 0.5 for each entry, paced to 15 a second, and up to as many again in the next checkpoint |
| Scans and Pebble's compactions | One for each MiB, with the priority of a client's read. They also displaced the resident pages |

## Reads

Sixteen disks with half of the index each have eight copies of every row in memory, and a read needs five. So reads need no seek at all, if they find those disks.

| Option | Result |
|---|---|
| Choose the disks by a hash of the key | Not built. A block has 100 adjacent keys, so every disk would still need every block |
| Each disk reports the key ranges that it keeps | Not built. It is a plan, not a fact: it misses the block cache, and what the kernel has evicted |
| A disk refuses a read for which it would seek, and the round asks the next | Chosen. It changes no quorum, and costs nothing while the index fits |

A round asks a disk that has refused again, and lets it seek, only when no other is left. Each disk keeps a range of the records that starts at its position times the golden ratio,
after the filters, the upper levels and the rows of extents. Those have no substitute on another disk. Below 5/16, the seeks return gradually.

Pebble cannot read "from cache only", and passes no context to its files.

| Way to tell the filesystem | Result |
|---|---|
| Fail every uncached read, and let each caller load the block and repeat | Not built. One forgotten caller, such as Pebble's own statistics, would take the disk offline |
| Lock the goroutine to its thread, and keep a flag by thread ID | Not built. A system call for each lookup, and thread handoffs in the simulation |
| Pass a context to the iterator | Not possible with Pebble 2.1.7. It reaches the object storage provider, whose local files drop it, and which `Open` constructs itself |
| A read that is about to seek looks for a marker function on its stack | Chosen. It is unusual, but stateless, and if Pebble ever reads on another goroutine, the read merely seeks |

In `TestReadsNeedNoSeeksWithHalfOfTheIndexInMemory`, 200 reads of 100 cold keys take 11 to 24 seeks, with one server stopped, and 256 without the refusals. Listing all 500 keys takes 2 to 15.

**What still seeks.** The holder needs its own row to find the body, which is half a seek for each cold GET. A write lock cannot be asked for twice, because a disk fences the repeated token.
A read lock outside the holder's partition asks four disks only for the grant, so that eleven remain to report; with such keys alone the test took 62 seeks.
Replacing an old row costs each disk that lacks it a seek in its checkpoint.

**Wrong guess.** The first version replaced every refusal, also that of a validation's spare request, and so forced seeks that no quorum needed: 70 instead of 62.

## The compaction of the log

Pacing cannot fix a seek per entry. When an entry's row is not in memory, the compactor now collects the keys of up to 131,072 entries, of this and the following segments, and reads their rows in order with one iterator.
Pebble then reads ahead, so the cost is bounded by one pass over the uncached part. The rows are kept until the checkpoint that replaces them.

With memory for a tenth of an index of 10,000 random keys, 32 segments with 600 entries took 37 seeks instead of 537. Our first test had one segment of 3,900 entries,
and showed 39 instead of 51: its keys were so dense that Pebble already read ahead, which a batch of a large disk never is. At 50 million records with half in memory, a pass reads at most 2.5 GB
in 2,500 reads. That is 3,000 entries for each second of disk time instead of 160, or 240 a second within the share of maintenance (calculated).

Recording the dead entries at each checkpoint was the alternative. It spares only their lookups: a live entry's row must be rewritten, and that needs its content.

Sequential readers now use the class of maintenance. While the index is too large, they also drop the pages that they had to read.

## Result

`test/harddisk/run --evict-index --rebuild-gib 3 fault` without encryption, with `index_cache: 8MiB`, which holds about half of the rows. Both commits ran at once, on 16 cores each.
**This is one run:** two more did not finish within our limit of 215 s, on a host that withheld many of its cores. In this one, 5% of the emulator's timers were late.

| | 8726206 | f6ca95a2 |
|---|--:|--:|
| Worst p99, ms (aim: 250) | 340 | **176** |
| GET; HEAD; LIST; range, ms | 340; 150; 254; 291 | 147; 60; 133; 123 |
| Failed requests | 7 | 0 |
| Rebuild, MB/s | 21 | 48.5 |
| Read seeks per disk and second | 50 | 37 |

The earlier run of 8726206 had 934 ms, so its own spread is large. The new commit also has other changes, and these were measured only together. This benchmark evicts the
page cache, so it exercises the refusals but not the choice of ranges. At [full size](full-size-run.md), half of the index in memory gives 344 to 438 ms, with a few failures.
