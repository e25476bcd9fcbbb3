# One host: against the baseline 80797c9, and attempts on large transfers

Status: superseded by [Where the CPU time of one host goes](one-host-cpu.md).

`first-format-results.md` has the method. A temporary script, which was not kept, ran the workloads in three batches: two for
parameters and the sweep of sizes, with `GOMAXPROCS=4`, and then the final runs.

## Three alternating runs

In the first pair the vCPUs waited 500-900 s in total for the host; in the others under 20 s.

| | `80797c9` | `93b8b53` | Ratio of medians |
|---|---|---|--:|
| `pipeline` at 40,000/s, p99 ms | 139; 47; 28 | 143; 77; 25 | within noise |
| Its CPU µs | 456; 500; 515 | 528; 572; 568 | 1.14 |
| `hot-key`/s | 37,314; 51,263; 52,804 | 53,444; 53,861; 53,927 | 1.05 |
| `put`/s | 10,690; 16,800; 17,494 | 19,632; 21,440; 21,751 | 1.28 |
| `get-once`/s | 20,378; 35,694; 37,057 | 35,989; 39,068; 40,415 | 1.09 |
| `get`/s | 33,795; 55,793; 58,706 | 55,889; 59,103; 60,404 | 1.06 |
| 64 MiB PUT, MiB/s | 1,726; 2,473; 2,468 | 3,238; 3,286; 3,228 | 1.31 |
| 64 MiB GET, MiB/s | 3,264; 5,440; 4,651 | 5,995; 5,909; 6,101 | 1.29 |

## Large transfers: nothing but the thread count was kept

The targets assumed MinIO at 1,370 and 4,779 MiB/s. On an idle machine it reaches 3,140 and 6,930. One run of 2-3 s per figure:

| Variant | GET MiB/s | CPU ms | PUT MiB/s |
|---|--:|--:|--:|
| Defaults, before and after the others | 6,016; 6,336 | 265; 252 | 3,005; 3,205 |
| Transport window of at least 256 KiB; 1 MiB | 6,560; 6,560 | 241; 243 | 3,181; 3,335 |
| `TCP_NOTSENT_LOWAT` of 1 MiB | 6,560 | 243 | 3,224 |
| Both at 1 MiB | 6,080 | 260 | 3,201 |
| Both, and a constant read-ahead of 6 MiB | 6,176 | 245 | 3,202 |

The gains are as large as the noise, and both parameters put more bytes ahead of lease refreshes. With 8 threads, a read-ahead of
18, 6 and 2 MiB gave 5,419, 5,611 and 5,184 MiB/s, but one client's GET took 42, 64 and 95 ms. Raising `minWindow` to 1 MiB without
`initialWindow` stalled every transfer, and voided most of the first sweep.

GET profile on a shared host: context switches and wake-ups 15%, AES-GCM 13%, kernel copies 12%, user-space copies 10%, checksums 1%.
Only one user-space copy is in package extent (removing the checksums); the others are in or around `crypto/tls`. None was removed.
1.5x MinIO needs about 40% less CPU per byte, more than encryption and all user-space copies together.

Not measured: MinIO on ext4 and in the fault run, 5 GiB objects, and a data set larger than the caches (`get-once` stands in for it).
