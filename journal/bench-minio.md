# MinIO on one host

Status: current.

MinIO RELEASE.2025-01-20, 16 servers x 4 disks on tmpfs, 32 AMD EPYC vCPUs, HTTP, unsigned payloads, no peer TLS.

**These are single runs on a contended host.** Builds and tests ran beside them, and MinIO often got only 7 to 17
cores. Rates are lower bounds. CPU per operation is steadier. Rerun MinIO beside Skerry before publishing a ratio.

```sh
scripts/local-cluster.sh start /dev/shm/minio minio 16 4 22000
scripts/local-cluster.sh bench /dev/shm/minio pipeline --phase load
scripts/local-cluster.sh bench /dev/shm/minio pipeline --phase run --rate 500 --duration 20s
scripts/bench-suite.sh /dev/shm/minio /tmp/results NAME_PATTERN
```

## `pipeline`, full data set, 20 s

| Offered/s | Completed/s | p50 ms | p99 ms | Worst p99 ms | Server CPU ms | Failed | Wrong |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 250 | 248 | 20 | 229 | 606 | 34 | 0 | 0 |
| 500 | 499 | 14 | 311 | 1,130 | 28 | 0 | 0 |
| 750 | 539 | 1,475 | 16,122 | 21,496 | 24 | 2,946 | 318 |

At 750/s clients timed out during writes. All 20 wrong answers that the report kept were 404s for manifests, and the
next run still got such 404s. That next run was the pause-and-rebuild test, so it is void.

## Single operations

Run A used 20,000 keys, 10 s and attempts of 5 s. Run B used `KEYS=8000 DURATION=8s` and attempts of 30 s, as the
script does now.

| Benchmark | Run | Operations/s | MiB/s | p50 ms | p99 ms | Server CPU ms |
|---|---|--:|--:|--:|--:|--:|
| `hot-key` | A | 113 | | 1,229 | 10,224 | 92 |
| `hot-key` | B | 49 | | 2,294 | 12,452 | 133 |
| `small-put` | A | 412 | | 120 | 3,146 | 21 |
| `small-put` | B | 656 | | 397 | 1,720 | 20 |
| `small-get` | A | 1,420 | | 199 | 434 | 11.7 |
| `small-get` | B | 1,473 | | 193 | 471 | 10.9 |
| `small-get-cold`, at once after the restart; 2,809 failed | A | 598 | | 356 | 5,046 | 31 |
| `small-get-cold`, 10 s after the restart; 159 failed | B | 1,091 | | 225 | 30,147 | 12.9 |
| `large-put`, 64 MiB | B | 30.4 | 1,945 | 508 | 729 | 500 |
| `large-get`, 64 MiB | B | 84.1 | 5,384 | 191 | 256 | 172 |
| `small-head` | A | 1,666 | | 168 | 397 | 6.5 |
| `small-list`, 100 keys | A | 145 | | 1,851 | 3,080 | 110 |
| `small-list-one` | A | 373 | | 778 | 1,770 | 43 |
| `small-list-delimiter`; clients timed out, so not a capacity | A | 1.7 | | 12,059 | 13,894 | 6,528 |
| `small-copy` | A | 190 | | 573 | 6,488 | 42 |
| `counter`, conflicts included | A | 107 | | 1,344 | 11,534 | 121 |
| `bulk-delete`, 1,000 keys, 4 clients | B | 1.3 | | 2,425 | 3,834 | 6,501 |
| `medium-put`, 128 KiB to 8 MiB | B | 338 | 621 | 164 | 520 | 46 |
| `medium-get` | B | 690 | 1,314 | 88 | 195 | 23 |
| `file-multipart`, 256 MiB | B | 2.0 | 512 | 4,850 | 5,833 | 4,662 |
| `file-download`, 256 MiB | B | 9.5 | 2,432 | 1,606 | 2,032 | 704 |
| `file-range`, 64 KiB | B | 389 | 24 | 737 | 1,458 | 19 |
| `file-range-abandon` | B | 142 | 9 | 106 | 219 | 41 |

None of these gave a wrong answer. With 16 clients and attempts of 5 s, every bulk delete failed.
