# Disk: an overload that sustained itself

Status: current.

## Problem

With half of the index cached, a set at the peak load collapsed for 20 to 60 s at a time, and 4,450 requests failed in 8 minutes
([long run](disk-long-run.md)). Most queued calls were shard reads that the load did not require.

## Method

A throwaway test ran 16 whole servers in virtual time, on in-memory disks with the emulator's seek and transfer times. It had 30,000 keys, an index cache of
1.2 MiB and the mix of `pipeline` at 1,111 requests/s, which it doubled for 10 s. Client reads then take half of the disks' time, 70% of it for the index.
It attributed each disk call to its caller, and counted rounds by their method and size. Each row is one run. Percentiles cover all operations of a 10 s window.

| Change, added to those above | p99 before the burst, ms | In the two windows after it | Failed in those |
|---|--:|--:|--:|
| None | 123-1,259 | 15,000; 15,000 | 834 |
| An overloaded set avoids no late disk, and budgets stall hedges | 968-1,404 | 15,000; 15,000 | 1,525; 2,640 (two runs) |
| The holder expects its own body, even if its grant was late | 89 | 11,547; 82 | 17 |
| Reads run in arrival order | 92 | 1,570; 77 | 0 |
| Arrival order, without the change to the holder | 285 | 3,473; 144 | 0 |

## Causes

- **A cheap penalty had an expensive effect.** A disk that loses one race for an index read is avoided for 30 s, because any other disk answers at the same cost.
  But a holder that avoided its own disk did not learn that it had the body. Up to three quarters of the cold GETs then read four shards and four index blocks.
- **Serving the newest read first prolonged the overload.** It had been [added against one](heal-read-priority.md), and was tested on one disk. A cold GET needs six reads, so
  one of them usually starved. The threshold is now 3 s instead of 200 ms. It remains because index reads cannot be cancelled, so a queue beyond the
  timeout would never drain. At three times the load for 20 s, 3 s and plain arrival order both had a p99 of 4 s and no failure.
- **Unbudgeted hedges were our first guess, and fixing only them gained nothing.** They matter once the rest is fixed: in the second 10 s at three times the load,
  the set completed 32,959 requests with the overload rule, and 25,671 with 22 failures without it.

## Why disks report that they are busy

A gateway sends too few reads to tell a queue from a slow device, and a holder sees mostly its own disk. Budgeting all stall hedges would leave
none for a hung disk, whose ordinary hedges have just used the budget up. With reports, one slow disk and all flash are treated as before.

Not changed: background index lookups still have the priority of clients, because Pebble passes no context to a read. Compaction's took up to 5% of the disks' time, and
a continuous sweep's up to 13%. Windows with compaction had a p99 of 190 to 820 ms.

## On the benchmark

One 8-minute `soak` with `--evict-index` and an `index_cache` of 8 MiB, on 12 cores of a busy host, had **no failed request**. The worst p99 of a 10 s window was 240 ms at the
median and 1,688 ms at most, against 15,466 before. In the worst windows, one to three disks had a queue of 1 s for up to 10 s, mostly of index reads.

Reporting such disks, so that index reads avoid them, made it worse: in virtual time the median window had a p99 of 523 instead of 145 ms. Probably
their load moved to their successors, because all servers ask in ring order. It was not committed.
