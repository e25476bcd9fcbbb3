# Baseline

Status: superseded by [Measurements of the first storage format](first-format-results.md).

The baseline is commit 80797c9c406e9bea01b206e7c872bb32ee1b9f59. Later versions are measured against it;
`one-host-results.md` has the current ratios. It is not a release: its extent format and peer protocol are version 1, which later
commits refuse.

## 48 processes with 12 disks each on one host

32 vCPUs, tmpfs, one run of `scripts/local-cluster.sh fault DIR pipeline --rate 15000`:

| Window | Median, ms | Overall p99 | Worst p99 |
|---|--:|--:|--:|
| Healthy, 30 s | 9 | 42 | 65 |
| One server paused and one disk rebuilt, 30 s | 15 | 80 | 119 |

No answer was wrong and no operation failed after retries. The servers had 1,128 connections, one per pair, and used 1.39 ms of
CPU per operation. The longest time a manifest was unwritable was 0.28 s, and the cluster ended healthy. An earlier run at
7d9ccc6, at load average 180, had a worst p99 of 307 and 406 ms at 10,000/s, also without a wrong answer.

## 16 x 4 on an idle 32-core machine

Three runs of 2 to 5 s, 30,000 keys, tmpfs:

| Workload | Rate per second | p99, ms | Server CPU, µs |
|---|---|---|---|
| `pipeline` | 40,000 | 69; 25; 23 | 508-513 |
| `hot-key` | 52,458; 53,654; 53,443 | 9-12 | 243-292 |
| `put` | 15,337; 16,813; 18,696 | 36-93 | 1,187-1,447 |
| `get` | 51,158; 58,201; 59,548 | 8-12 | 324-382 |

## Correctness, on working trees of about that commit

- The AWS CLI with default settings moved a 5 GiB file and 10,000 small files through `skerry dev` byte for byte, also after every
  server was killed and restarted.
- 300 clients incremented one manifest while its holder was paused and killed: 434 acknowledged increments, a counter of 434, and
  81,905 linearizable operations.
