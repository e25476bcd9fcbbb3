# Disk: index block size, and 50 million records

Status: current.

**Problem.** One disk with 50 million records must restart in 10 s, use at most 512 MiB of heap, and list a page in at most
twice the time of 50,000 records. With Pebble's default 4 KiB blocks the listing missed that.

**Measured** with `BenchmarkLargeDisk`: random 40 B keys, 80 B headers, 16 B shards, tmpfs, 64 MiB block cache. The crash stops
the store in-process with 120 MiB of unindexed log; files stay cached. One run each, on a host with a load average of 70 to 200.
Ratios compare scans at random keys with scans of 50,000 records: alternating, except for 4 KiB, whose baseline was a separate run.

| Data block, index block | 4, 4 KiB | **16, 64 KiB** | 32, 64 KiB |
|---|--:|--:|--:|
| Load, CPU µs per record | 23.1 | 19.7 | 20.7 |
| Live heap after load, after restart (MiB) | 208, 78 | 197, 74 | 219, 75 |
| Restart (s) | 0.67 | 1.08 | 0.76 |
| 1,000 keys, µs (ratio) | 977 (2.2) | 669 (1.6) | 561 (1.4) |
| 100 keys | 280 (5.2) | 194 (2.8) | 167 (2.7) |
| 20 keys | 210 (10.8) | 174 (5.1) | 188 (6.2) |
| Get, µs (KB allocated) | 64 (10) | 50 (20) | 42 (42) |

**Choice.** 16 KiB: most of the gain, at half the allocation per cache miss of 32 KiB. A full page meets the target. Short pages
do not: each pays a block cache miss per level, while the small index fits in the cache. Log and index together take 302 B per record.

**Repeated later,** on a busy host, with no change to the block sizes. Right after the bulk load, the ratio for 100 keys was 3.8 in two
runs, at load averages over 170. After a reopening it was 1.2, 1.3 and 1.4 (112 to 137 µs), and 2.9 to 3.9 for 20 keys. The runs do not
separate the backlog of compactions from the host's load. The baseline is slow per key, because 60% of its records are in the overlay.
