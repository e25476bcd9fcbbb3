# What the fixes since 071869f cost together

Status: current.

`scripts/bench-one-host.sh` in memory, with 10,000 keys and 8 s for each workload, on 32 cores that ran nothing else. The two commits alternated, with three runs each.

| Operations per second, median (range) | 071869f | 3e99c36 |
|---|--:|--:|
| `pipeline` | 50,080 (43,013-51,740) | 47,099 (44,097-51,592) |
| PUT of 8 MiB | 282 (179-325) | 329 (328-333) |
| GET of 8 MiB | 767 (701-784) | 785 (664-789) |

Commit 2268ec7 was measured in the same way. Other work took the host's processors during the first three of the six runs, so only the last three compare.

| Operations per second, each run | 071869f | 2268ec7 |
|---|--:|--:|
| `pipeline` | (12,347), (25,493), 53,434 | (16,615), 52,102, 53,264 |
| PUT of 8 MiB | (53), (199), 327 | (99), 307, 327 |
| GET of 8 MiB | (312), (757), 748 | (308), 715, 729 |

The runs of one commit differ by 15% or more, so these show no cost, and do not exclude one of that size. The costs in the entries for single bugs come from reading the code.
