# Copying 50 million records in two hours

Status: current.

## Problem

A replaced disk needed 4.6 h before it voted, at 3,000 records a second, and 12 h with a server paused ([the full-size run](full-size-run.md)). Two hours need 7,000.
The limit is 64 minutes: 230 GB of inline shards at 60 MB/s.

That run blamed the pacer's floor of 3,300 records a second, and I suspected lookups in an index that did not stay cached. **Both guesses were wrong.** The floor of a bulk copy was already 10,000,
and a fiftieth of the records with a fully cached index copied just as slowly.

**Method.** `test/harddisk/full-size --scale 0.02 --memory-ratio 8 records` on an idle host with 32 cores: a million records on each of 16 emulated disks, beside `pipeline` at 1,111 requests/s.
The stage was changed to pause a server from the replacement on, and to end after 25 s. The rate is that of the last 14 s. Each row has three runs, and no request failed. The first two rows alternated;
the third ran later, with other changes in between. **None is at the full count.**

| Design | Records/s | Hours for 50 million | Worst p99, ms | The model of `test/transfer`, one run: records/s; p99 of ranges |
|---|--:|--:|--:|--:|
| ce57f509: one peer reads its whole log | 3,040; 3,360; 3,690 | 4.1 | 104; 130; 130 | 6,100; 145 |
| It reads the next page during its lookups, and batches overlap the polls (984cc27a) | | | | 6,400; 99 |
| The same, and GETs of the replaced disk's keys are spread over all disks (as in 67e6b7aa) | 5,070; 5,370; 5,500 | 2.6 | 96; 99; 105 | 6,900; 91 |
| **The peer lists the keys from its index** (194d4c54, measured at 72b98ee4) | **7,990; 8,180; 8,300** | **1.7** | 106; 113; 158 | 8,500; 89 |

## Where the time goes

| % of the time, median run | Small reads | Commits | Sequential reads of the log | Large writes | Idle |
|---|--:|--:|--:|--:|--:|
| Mean source, before | 38 | 42 | 6 | 2 | 11 |
| Mean source, now | 37 | 35 | 14 | 1 | 12 |
| The new disk, before | 0 | 59 | 0 | 32 | 7 |
| The new disk, now | 0 | 41 | 0 | 49 | 6 |

The median server uses 0.6 cores instead of 0.4, the 90th percentile 0.8 instead of 0.5, and the busiest 2.0 instead of 0.8.
One disk does the copy, so there is no tail of machines. The slowest 1% of the ranges, 137 ms, now wait for 63 ms of small reads, 36 of commits and 20 of the copy's reads.
Commits expand to fill a disk, so the mean disk hid the cause: **the leading disk was the last one, because it had more work.** The log also holds the shards of extents up to 512 KiB, so a record costs
it 6.7 KB, and not the 4.6 KB that I had assumed. At 5,400 records a second that is 36 MB/s, beside reads and commits that take about two thirds of its time. I calculated this, and did not trace that disk alone.

The copy is now within 1.6 times its limit, and close to the pacer's 10,000 a second. I did not find out whether the new disk's writes or the bytes in flight keep it below that.

## Listing in log order without reading the log

| Option | Result |
|---|---|
| Keep the leading disk free of degraded reads | About 8% more, by calculation. Not built |
| Two leaders start at the beginning and the middle of their logs | Twice the rate on a fresh log. Once compaction has reordered the logs differently, one must still be read whole. Not built |
| All peers list a range of keys by modification time | No leader, but moves and rewrites keep that time, and each such record costs seeks. Not built |
| A list of its keys at the end of each segment | A new format, which existing data lacks |
| **The leader scans its index for the rows with the next positions** | Chosen. The order, the messages and the stored cursor stay the same |

A window is a 32nd of the keys, so a copy costs 32 scans at any size: 64 µs a record, about as much as one lookup. The next window is scanned while the current one is copied.
An index that is not cached is read sequentially, instead of with a seek for each record.

**The cost.** The leader uses two cores instead of one, and by calculation 0.5 GB for two windows at 50 million records. The disks of one server therefore choose different leaders.
The first record is copied only after one scan, which takes 100 s at that size. The worst p99 is about 15 ms above that of the slower second design, and one run had 158 ms.

**A pause of the leader** used to restart the copy at the beginning of another log, which could lose hours. The copy now waits for as long as that would cost, and at most 15 minutes.

## A catch-up that stopped its own pacing

A peer's first answer to a restarted disk does not count as a source. It was also counted as a missing vote, so a disk whose first page took over 3 s concluded that its set had no quorum, and copied the next page unpaced.
`TestProgressOfCatchUpsWithNarrowExtents` began to show this as a jump of the progress after unrelated changes.
