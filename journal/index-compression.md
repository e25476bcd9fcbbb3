# Index: compression and packed rows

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

## Packed rows

The seeded data set of the full-size run showed what remained. These are 500,000 to a million objects, scaled to 50 million.

| Kind of row | Bytes each | GB |
|---|--:|--:|
| Records | 106 | 5.30 |
| Extents, by ID | 56 | 0.79 |
| Extents, in physical order | 18 to 25 | 0.28 |
| Extents, by parent | 17 for a part, 44 otherwise | 0.38 |
| Archived changes, one per four records; now one per 64 | 56 | 0.70; 0.04 |

We had planned to remove the placeholders of extents. All three of their rows are about 0.35 GB (calculated), and garbage collection relies on them. The records were the larger gain.

| Encoding of a record | Bytes |
|---|--:|
| Plain | 106.0 |
| Binary ETag | 99.8 |
| Also without the three repetitions of the size, and with the constant fields together | 87.4 |
| Also the low bytes of token, time, log position and request number beside the ETag, and their high bytes together | 82.4 |
| The checksum beside the ETag too | 82.6 |
| **As built,** with the fields that the prototype dropped | **84.7** |

At the full count, the index of a disk then measured 5.81 GB, against 16.2 GB at 8726206.

The audit had expected 14% from a binary ETag and no request list. Most of the gain is from the order instead: a match costs Zstandard about 3 bytes,
and the plain row alternates between random and constant bytes a dozen times.

The storage layer must not know the header of a record, so the packer only guesses its layout, unpacks its own output, and keeps the plain row if that differs.
A test builds its rows with the real encoders, and fails if they are no longer packed. Pebble has no compaction filter, so checkpoints rewrite the older rows, in key order.

A lookup now costs more, so the garbage collector's scan by parent no longer verifies each row with one. It does so only for an extent that has changed since the last checkpoint.

## Existing tables

Pebble rewrites a table of the last level only to merge newer rows into it, and its marking of tables for compaction is private. A manual compaction skips that level too.
So the compactor of the log writes the deletion of a key that cannot exist, because it is too long, into each of 16 tables, and compacts their range.
The rule is general: it rewrites any table whose compression differs from that of its level. That also covers tables that Pebble moves down unchanged, as it does for sorted input.

## What went wrong

Many tests built a large index from zeros, and four failed once it shrank, one of them on main. Those of full disks still passed, but no longer tested what they claimed. All now use random bytes.
