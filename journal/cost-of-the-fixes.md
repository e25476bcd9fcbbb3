# What the fixes since 071869f cost together

Status: current.

`scripts/bench-one-host.sh` in memory, with 10,000 keys and 8 s for each workload, on 32 cores that ran nothing else. The two commits alternated, with three runs each.

| Operations per second, median (range) | 071869f | 3e99c36 |
|---|--:|--:|
| `pipeline` | 50,080 (43,013-51,740) | 47,099 (44,097-51,592) |
| PUT of 8 MiB | 282 (179-325) | 329 (328-333) |
| GET of 8 MiB | 767 (701-784) | 785 (664-789) |

The runs of one commit differ by 15% or more, so these show no cost, and do not exclude one of that size. The costs in the entries for single bugs come from reading the code.
