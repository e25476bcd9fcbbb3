# Go runtime defaults

Status: current.

A server's live heap is often small, and Go's default collects each time it doubles. Servers that share a host each start one
scheduler thread per core.

Choice: GOGC follows the live heap, so that up to 256 MiB is allocated between collections, and a host's cores are divided among
its servers. A heap ballast would do the former without a goroutine, but it would inflate the heap metrics. It was not tried.

Measured with 8 servers x 4 disks on tmpfs, `pipeline` at 8,000 operations/s and 10,000 keys. Other work kept the 32-core host at
a load average of 50 to 90, so the figures are only indicative. Each cell is the server CPU per operation of one run.

| Setting | Seconds 2 to 7 after start | Seconds 13 to 23 |
|---|--:|--:|
| Both defaults | 1,436 µs; 1,261 µs | 830 µs |
| `GOGC=100` | 1,155 µs; 986 µs | 1,018 µs |
| `GOMAXPROCS=32` instead of 4 | 1,248 µs; 1,398 µs | not measured |

The GC setting saved 18% once warm and cost about 25% just after a start, presumably in page faults while the heap grows. The
GOMAXPROCS runs show no difference beyond noise. That default rests on the 16-process transport benchmark, which used about 20%
less CPU per call with 2 threads than with 32.

## Twice the share of the cores

Two threads capped a gateway with several large transfers. 16 servers on an otherwise idle 32-core machine; one figure per machine.
The first machine lost CPU time to other tenants, and its run with 2 threads was also the first to touch its memory.

| GOMAXPROCS | `pipeline` at 40,000/s: p99 ms | CPU µs | 64 MiB PUT, MiB/s | GET, MiB/s |
|---|--:|--:|--:|--:|
| 2 | 291; 45 | 498; 503 | 1,157; 2,419 | 4,309; 5,632 |
| **4** | 158; 25 | 542; 567 | 2,751; 3,162 | 5,248; 6,208 |
| 8 | 152 | 584 | 2,979 | 5,419 |
| 32 | | | 2,866 | 5,781 |

Chosen: 4. By itself it gains 31% on PUT and 10% on GET, and costs 13% more CPU per small request. The p99 gain, which the commit
message cites, did not repeat in the comparison with 80797c9 (`one-host-results.md`).
