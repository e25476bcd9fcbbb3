# Index: compression

Status: current.

## Problem

With realistic keys (115 bytes, and user metadata on half of the objects) a row took about 200 bytes, not the 90 that the manual assumed from short keys.
A disk with 50 million records had an index of 16 GB and 7.5 GB of page cache for it. At that size the healthy cluster already timed out.

## Measurements

600,000 generated rows of small objects with CRC32 checksums, in tables of the last level, without cgo. Times are CPU time of the process, garbage collection
included, on three cores of a busy machine. One run each; repeating one row changed its lookup by 12%. Every lookup misses the block cache.

| Codec | Block, KiB | Bytes per row | Write, µs per row | Lookup, µs (KB allocated) | Scan, µs per row |
|---|--:|--:|--:|--:|--:|
| None (8726206) | 16 | 203 | 1.5 | 29 (17) | 0.2 |
| Snappy | 16 | 137 | 1.8 | 43 (27) | 0.7 |
| **MinLZ, fastest** | 16 | **133** | 1.9 | 34 (28) | 0.6 |
| MinLZ, balanced | 16 | 127 | 2.9 | 39 (28) | 0.7 |
| Zstandard 1 | 16 | 113 | 4.5 | 117 (76) | 1.3 |
| **Zstandard 3** | 16 | **104** | 7.5 | 128 to 145 (81) | 1.3 |
| Zstandard 7 | 16 | 103 | 11.9 | 131 (81) | 1.4 |
| Zstandard 3 | 4 | 122 | 12.7 | 86 (37) | 3.2 |
| Zstandard 3 | 8 | 111 | 11.3 | 96 (50) | 2.5 |
| Zstandard 3 | 32 | 100 | 7.3 | 241 (135) | 1.6 |
| Zstandard 3 | 64 | 97 | 7.0 | 341 (231) | 0.9 |

Columnar blocks have no restart interval. Their equivalent, the size of a bundle of keys, is part of the key schema's name, which the previous release would not know.
Half of a Zstandard lookup is garbage collection: without cgo, Pebble creates a decoder for every block, and offers no way to supply one.

## Choice

- **Zstandard 3 in the last two levels of a hard disk.** There a miss of the page cache costs 12 ms, or a hundred lookups. At the peak load a server makes about 1,000 uncached lookups a second (calculated), so an eighth of a core.
- **MinLZ everywhere else.** The upper levels have 1% of the rows and much of the writing. Pebble also creates one Zstandard encoder per core for each table, about 1.3 MB each, which a checkpoint should not pay.
  On flash, memory does not limit the index.
- **Blocks stay at 16 KiB.** Twice the size saves 4% and nearly doubles the lookup.

The previous release has the same Pebble, and reads both codecs. So compression needs no format version.

## Existing tables

Pebble rewrites a table of the last level only to merge newer rows into it, and its marking of tables for compaction is private. A manual compaction skips that level too.
So the compactor of the log writes the deletion of a key that cannot exist, because it is too long, into each of 16 tables, and compacts their range.
The rule is general: it rewrites any table whose compression differs from that of its level. That also covers tables that Pebble moves down unchanged, as it does for sorted input.

## What went wrong

Many tests built a large index from zeros, and four failed once it shrank, one of them on main. Those of full disks still passed, but no longer tested what they claimed. All now use random bytes.
