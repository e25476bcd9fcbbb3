# Moves in batches

Status: current.

## Problem

A move visited keys in name order. Each small object cost a seek, and each extent was copied by itself. A group needed about 24 days to retire, by extrapolation.
The goals for a source set at its peak load are 1,500 small objects/s and 250 MB/s, with a p99 of 100 ms. One unreadable object stopped all moves of its set.

All figures are from [`test/transfer`](../test/transfer/README.md), one run for each number. The previous mover was not measured there.

## Small objects

The mover scans up to 4 million keys and sorts them by the time of their writes, which approximates the order of every disk's log. It reads 128 bodies at a time from
four disks, and sends each with its import. The holder uses it only if that version is the one that it chose, so no rule of the protocol changes.
Following one disk's log instead would read all of that log in each move, from one disk.

| 10,000 objects, a sixteenth of the set | Objects/s | p99 of GET, PUT, range, ms |
|---|--:|---|
| 8 chunks at a time; reads cross gaps of 256 KiB | 1,052 | 70, 65, 98 |
| 16 chunks; gaps of 1.5 MiB | 1,771 | 84, 150, 101 |
| **8 chunks; gaps of 1.5 MiB** | 1,656 | 73, 83, 103 |

These runs last only 6 to 10 s. The drop then scanned 22,000 keys/s.

A cursor in that order could lose a key: two movers may see different unmarked versions of it, and so sort it differently. A mover that takes over
therefore repeats the window, and asks the destination which keys it has.

## Large objects

A stream reads a group of three parts with one seek on each disk, and writes them in turn. Its reads start at the full read-ahead, and have the hedge delay of repairs.
That change was not measured by itself.

| 7.3 GB | MB/s | p99 of GET, PUT, range, ms |
|---|--:|---|
| No move | | 48, 42, 59 |
| 192 MiB of streams | 204 | 78, 74, 98 |
| **384 MiB** | 255 | 83, 79, 111 |
| 192 and 384 MiB, written as healing I/O; not kept | 202; 253 | 78, 74, 101; 84, 80, 115 |

So each setting meets one of the two goals. Earlier runs gave 108 to 193 MB/s at 180 to 400 ms. They moved half or all of the source's load to the destination, which already had its own peak,
and its disks were always busy. A retirement does the same, so the remaining sets need that headroom.

## Unreadable objects

| Option | Why not |
|---|---|
| Complete the move, and leave the extents to the collector | Nothing would heal them, and it cannot help a record that was not imported |
| Reduce the move to the failing slots | Changes the protocol |
| **Keep the move open, and start the next** | Chosen. It holds a sixteenth of the set's space. |

The list of failures is in memory, so the stored cursor stays before the first of them. Of the other background jobs, the cleanup of orphaned parts and the collector's
relocations also stopped at their first failure, and no longer do.
