# Disk: writes that neither block nor read the index

Status: current.

**Problem.** Put and Mark run on the transport's read loop, but their effect depends on the versions already held.
The goal was under 10 µs of CPU per Put and Mark, all included.

**Options** (only the last was built).

- Read, modify and write Pebble in the call: blocks on a cache miss.
- Pebble merge operands: nothing learns which log entries died, so compaction has no live byte counts.
- An overlay of *operations* per key, collapsed in memory, and merged into Pebble by one sorted batch per checkpoint.
  The merge reads each changed key once, which gives exact live bytes per segment.

Operations are not idempotent across a removal, so readers use a Pebble snapshot that is swapped together with the overlay.

**Measured** with `BenchmarkPutAndMark`: tmpfs, GOMAXPROCS 2, groups of 16, 4 KiB index blocks, shared host, single runs.
CPU µs of all goroutines:

| New keys | 1 KiB shard | 4 KiB shard |
|---|--:|--:|
| 0% | 6.4 | 11.9 |
| 25% (two runs) | 10.0, 13.5 | 32.6, 22.3 |
| 100% | 10.2 | 15.7 |

The goal is met only for small overwrites. In the 25% case, `pwrite` is 18% of the profile and compaction 37%, half of it
index lookups; write amplification is 1.3 to 1.5. Not tried: one lookup per relocated record instead of two, sorted lookups,
and separate segments for frequently overwritten keys.

With 50,000 records, Get costs 5 µs (absent key: 3 µs) and a 20-key scan 19 µs. 576 idle stores use 0.19 cores in all and
0.33 MiB of heap each, with Pebble's 100 ms scheduler tick off and one file cache shard.

## Batched insertion into the tree

Under 4 KiB PUTs, the overlay took 9% of a server's CPU, most of it cache misses in the tree's key comparisons. New keys now wait
in a list until a scan, a checkpoint or the 512th key. Three alternating 15 s runs, 16 x 4 on tmpfs, while the host's noise fell from
run to run: 13,339, 16,099 and 18,541 PUT/s before, and 14,998, 18,496 and 19,432 after. The last pair, +5%, is the only quiet one.
It includes a smaller `Round`, which we did not measure separately.
