# What the fixes since 071869f cost together

Status: current.

`scripts/bench-one-host.sh` in memory, with 10,000 keys and 8 s for each workload, on 32 cores that ran nothing else. The two commits alternated, with three runs each.

| Operations per second, median (range) | 071869f | 62bd72d |
|---|--:|--:|
| `pipeline` | 50,257 (41,020-53,692) | 49,797 (44,841-51,132) |
| PUT of 8 MiB | 329 (159-336) | 341 (283-346) |
| GET of 8 MiB | 788 (681-789) | 779 (699-815) |

The first run of each commit was the slowest, and waited most for the host's processors. In the other two, `pipeline` took 479 and 489 µs of the servers' CPU time for each operation before the fixes, and 502 and 509 µs after them.
That suggests a cost of about 4%, which the ranges of the throughput do not resolve. The costs in the entries for single bugs come from reading the code.

Earlier in the work, commit 3e99c36 had a median of 47,099 `pipeline` operations per second against 50,080, measured in the same way.
