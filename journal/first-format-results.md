# Measurements of the first storage format

Status: superseded by [Performance](../docs/performance.md).

These figures were published with 586ee3e. Its hard-disk model charged too little; the last table has the emulator's results.

## 48 machines

48 servers with 12 disks each ran on virtual machines with 4 AMD EPYC vCPUs, and 8 more such machines generated the load. Settings
are the defaults. A server's disks are directories on one ext4 virtual device, not hard disks. The machines share their hosts with
other tenants, and their network is a tunnel that uses about one of the 4 cores. Under this load even an empty HTTP request takes
5 ms at the median and 33 ms at p99.

`pipeline` at 40,000 operations/s: 30 s healthy, 30 s with one server paused and a disk of 150,000 objects rebuilding, and 10 s after
the resume. The rebuild lasted the whole fault. **No answer was wrong, and no operation failed after retries.**

| | Run 1 | Run 2 | Run 3 | Run 4 | Target |
|---|--:|--:|--:|--:|---|
| Paused server | holds the hottest manifest | is in the healing set | is in another group | is in another group; 300 MiB/s of uploads and downloads beside | |
| Worst p99 of one operation, healthy, ms | 195 | 166 | 168 | 229 | 50: **missed** |
| The same during the fault | 188 | 160 | 174 | 223 | 1.25x: met |
| Healing set alone: healthy; fault | 154; 213 | 143; 199 | 162; 215 | 205; 238 | 1.25x: **missed**, up to 1.39x |
| Worst p99 after the resume | 340 | 178 | 901 | 238 | |
| Longest time a manifest was unwritable, s | 0.51 | 0.45 | 2.04 | 0.51 | 1.5: **missed after the resume** in run 3 |
| Rebuild after 10 s; after 29 s, objects/s | 2,800; 4,400 | 1,100; 3,400 | 1,500; 2,400 | 2,800; 2,900 | |
| Attempts that timed out; got 503 | 321; 2 | 391; 5 | 392; 21 | 361; 2 | |

The timeouts are requests that clients sent to the paused server itself; the percentiles exclude them. A resumed server takes its keys
back while it catches up, and in run 3 that overloaded it for 4 s. These runs are at commit `04af967`. At earlier commits, two
runs like run 1 went from 152 to 152 ms and from 225 to 274 ms, and the worst p99 at 4,000 operations/s was 88 ms.

| p99 / p99.9 during the fault, ms | Run 1 | Run 2 | Run 3 | Run 4 |
|---|--:|--:|--:|--:|
| `file-range` | 147 / 205 | 125 / 182 | 127 / 209 | 154 / 238 |
| `index-delete` | 188 / 279 | 160 / 242 | 174 / 248 | 223 / 303 |
| `index-get` | 93 / 145 | 83 / 126 | 92 / 143 | 117 / 184 |
| `index-head` | 91 / 141 | 82 / 126 | 91 / 139 | 116 / 190 |
| `index-head-absent` | 108 / 162 | 92 / 143 | 100 / 145 | 131 / 211 |
| `index-list` | 130 / 205 | 111 / 160 | 139 / 219 | 164 / 295 |
| `index-put` | 160 / 246 | 137 / 201 | 147 / 225 | 193 / 295 |
| `manifest-cas` | 188 / 340 | 160 / 221 | 164 / 246 | 223 / 328 |
| `manifest-get` | 104 / 287 | 83 / 124 | 85 / 141 | 120 / 184 |
| `manifest-put` | 152 / 340 | 116 / 170 | 119 / 190 | 170 / 270 |

MinIO RELEASE.2025-01-20 on the same machines, with 10,000 indexes and no peer TLS, one run each in this order:

| Load | Overall p99 | Failed | Wrong answers (all that we sampled were false 404s) |
|---|--:|--:|--:|
| 500/s | 1.0 s | 0 | 0 |
| 250/s, one server paused | 15 s | 17% | 114 |
| 1,000/s | 14 s | 1% | 64 |

```sh
# On generator i of 8, after the same command with --phase load. At 35 s, send SIGSTOP to a server and replace a disk.
skerry bench pipeline --config cluster.yaml --process-count 8 --process-index $i --phase run --rate 40000 \
  --start-at $unix_time --duration 70s --window healthy=0s-30s --window fault=30s-60s --output report$i.json
skerry bench merge report*.json --json >merged.json && scripts/plot-latency.sh merged.json >latency.png
```

### Scaling

One run each, on machines of the same type: a closed loop of 100 clients and 1,000 indexes per server.

| Servers | `pipeline`, operations/s | Per server | Idle CPU per server, cores | Idle traffic sent per server |
|--:|--:|--:|--:|--:|
| 16 | 25,900 | 100% | 0.06 | 40 kB/s |
| 48 | 73,600 | 95% | 0.09 | 71 kB/s |
| 96 | 122,000 | **78%** (target 80%) | 0.14 | 114 kB/s |

The overload run below got 32,200/s from 16 servers, so this closed loop may understate their capacity and flatter the percentages.
By calculation, these limit 480 servers:

- A LIST scans 5 disks of each of 360 sets. At a constant share of the load, its cost per server is ten times that at 48 servers.
- A hot key stays on one holder. The hottest manifest gets 5% of all requests, which would be 21,000/s at 400,000/s.
- Each server refreshes 479 leases four times a second, about half a core when idle. Forwarded requests no longer share packets.

### Other conditions

| 16 machines, one run each | Result |
|---|---|
| Rolling restart, one server every 5 s, at 10,000/s | No failure after retries; worst p99 rises from 125 to 188 ms |
| Overload: 75,000/s offered | 32,200/s served; 98% of the failed attempts got 503 and the rest timed out; at most 1.3 GB per server; no failures once the load fell |
| 200,000 held locks, 10 minutes of healing streams, 9.5 of them capped at 1 Gbit/s | No expiry; refresh p99.9 23 ms; 1,024 refreshes/s with and without the locks |
| The same on 48 machines without a cap, 7.1 GB/s in all | No expiry; refresh p99.9 **36 ms** (target 25; 26-29 on idle links); 9,214 refreshes/s with and without the locks |

## One host

16 servers with 4 disks each and the [load generator](../docs/bench.md) share one virtual machine with 32 AMD EPYC vCPUs. Disks are
directories on tmpfs unless stated. Settings are the defaults, with fsync and peer TLS; clients use HTTP. MinIO
RELEASE.2025-01-20 ran on the same machine without peer TLS, and with 10,000 keys and 4 files instead of 100,000 and 16.

Figures are the median and range of three runs at commit `93b8b53`. Runs are short: 10 s for `pipeline` at 40,000/s, and 2 to 5 s
otherwise. In the first of the three, other tenants took CPU time from both products. No request failed and no answer was wrong.

| Measure | Skerry | MinIO | Target | Result |
|---|---|---|---|---|
| `pipeline`, p99 ms | 77 (25-143) at 40,000/s | 221 (203-688) at 1,000/s | 250 at 40,000/s | Met |
| Its worst p99 of one operation, ms | 99 (41-193) | 500 (344-2,818) | | |
| Its server CPU per request, ms | 0.57 (0.53-0.57) | 22 (21-22) | 0.6 | Met |
| `pipeline`, saturated, requests/s | 64,100 (52,400-64,600) | 1,670 (1,210-1,790) | | |
| On ext4, p99 ms at 40,000/s | 125 (86-1,360) | not measured | 250 | Met in 2 of 3 runs |
| On ext4, saturated, requests/s | 38,300 (37,900-46,600) | not measured | | |
| One 4 KiB key, 300 writers, PUT/s | 53,900 (53,400-53,900) | 189 (159-190) | 20,000 | Met |
| 4 KiB PUT/s of new keys | 21,400 (19,600-21,800) | 1,580 (1,050-1,660) | 10x | Met: 13.5x |
| 4 KiB GET/s after a restart | 39,100 (36,000-40,400) | as below, not restarted | 10x | Met: 12x |
| 4 KiB GET/s, cached | 59,100 (55,900-60,400) | 3,250 (2,570-3,450) | 25x | **Missed: 18x** |
| 64 MiB PUT, 16 clients, MiB/s | 3,240 (3,230-3,290) | 3,140 (2,580-3,180) | 2x | **Missed: 1.03x** |
| 64 MiB GET, 16 clients, MiB/s | 6,000 (5,910-6,100) | 6,930 (6,000-7,150) | 1.5x | **Missed: 0.86x** |

"Saturated" is a closed loop of 1,000 clients, or 64 for MinIO. On ext4 all 64 disks share one virtual device. Large transfers are
limited by CPU: a 64 MiB GET costs 263 ms, including the encryption between servers, against MinIO's 199 ms.

```sh
L=scripts/local-cluster.sh D=/dev/shm/cluster
$L start $D skerry                                   # or minio
$L bench $D pipeline --rate 40000 --warm-up 6s --duration 10s
$L bench $D pipeline --phase run --clients 1000 --warm-up 1s --duration 5s
PHASE_SECONDS=15 $L fault $D pipeline --rate 20000
KEYS=100000 DURATION=3s scripts/bench-suite.sh $D /tmp/results
$L stop $D && $L start $D skerry && $L bench $D pipeline --keys 400000 --phase load
$L rebuild $D
PHASE_SECONDS=20 $L rebuild $D pipeline --keys 400000 --rate 20000
$L stop $D
```

### A paused server and a rebuilding disk

`pipeline` at 20,000/s: 15 s healthy, then 15 s with one server paused and a disk of another replaced.

| Run | Worst p99, healthy, ms | During the fault | Ratio | In the healing set | Longest time unwritable, s | Caught requests |
|---|--:|--:|--:|--:|--:|--:|
| 1, contended CPU | 164 | 73 | 0.4 | 60 | 0.37 | 649 |
| 2 | 16 | 81 | 5.0 | 94 | 0.31 | 560 |
| 3 | 57 | 127 | 2.2 | 174 | 0.26 | 480 |

**The target ratio of 1.25 is missed.** Caught requests were sent to the paused server itself and timed out there. No other request
failed, no answer was wrong, and at most one object was left to heal when the pause ended. MinIO was not measured.

| Rebuild of 100,000 objects of 1-64 KiB, one run | Objects/s | Target | Result |
|---|--:|---|---|
| Idle | 32,700 | 20,000 | Met |
| At 20,000 requests/s | 10,800 | 5,000, with p99 within 1.25x | Rate met; **p99 missed: 11.4 to 15.9 ms, 1.39x** |
| Saturated, with earlier pacing on a shared host | 1,900 | 1,000 | Not measured again |

### Sizes and protocols

Single runs of about 1 s or at most 30 requests, so small differences are noise. Each cell is Skerry / MinIO, in bold where Skerry is slower.
MinIO's figures for HTTPS, signed payloads and stopped servers come from another machine of the same type.

| Size | One client: PUT, median ms | First GET, median ms | 32 clients: PUT/s | GET/s |
|---|--:|--:|--:|--:|
| 0 B | 2.1 / 4.9 | 0.8 / 3.8 | 4,702 / 1,729 | 14,510 / 2,039 |
| 4 KiB | 2.2 / 5.2 | 0.9 / 4.2 | 4,703 / 1,613 | 14,367 / 1,950 |
| 128 KiB | 4.3 / 6.5 | 1.4 / 4.9 | 4,054 / 1,244 | 14,453 / 1,808 |
| 129 KiB | 5.4 / 6.3 | 1.7 / 4.3 | 1,805 / 1,389 | 7,949 / 1,842 |
| 257 KiB | 6.1 / 6.2 | 1.7 / 4.6 | 1,562 / 1,001 | 7,111 / 1,536 |
| 1 MiB | 8.3 / 10 | 2.5 / 6.1 | 1,312 / 554 | 3,962 / 1,205 |
| 3 MiB | 14 / 18 | 4.2 / 11 | 822 / 497 | 1,792 / 805 |
| 8 MiB | 23 / 31 | 7.7 / 17 | 367 / 317 | 772 / 552 |
| 9 MiB | 22 / 32 | 11 / 18 | 333 / 277 | 680 / 507 |
| 64 MiB | 128 / 190 | 38 / 95 | **50 / 59** | 100 / 94 |
| 1 GiB | 1,753 / 1,982 | 471 / 1,524 |  |  |
| HTTPS, 4 KiB | 2.4 / 5.5 | 1.0 / 4.3 | 4,694 / 1,720 | 14,596 / 1,924 |
| HTTPS, 1 MiB | 11 / 11 | 3.1 / 7.7 | 1,334 / 686 | 3,715 / 1,219 |
| HTTPS, 64 MiB | 193 / 240 | 71 / 154 | 48 / 48 | 84 / 76 |
| Signed, 4 KiB | 2.1 / 6.1 | 1.0 / 4.3 | 4,641 / 1,599 | 14,529 / 1,823 |
| Signed, 64 MiB | 223 / 295 | 48 / 90 | **39 / 56** | **82 / 118** |
| 4 servers down, 4 KiB | 1.9 / 4.5 | 0.8 / 3.6 | 4,943 / 2,193 | 12,807 / 2,614 |
| 4 servers down, 1 MiB | 8.4 / 10.0 | 2.6 / 6.0 | 1,485 / 718 | 4,139 / 1,409 |
| 4 servers down, 64 MiB | 125 / 193 | 39 / 85 | **48 / 63** | **92 / 110** |

Throughput halves above 128 KiB, where an object no longer fits in its record.

### Other traffic

Single runs of up to 5 s. The AWS CLI and s5cmd use one endpoint.

| Operation | Unit | Skerry | MinIO |
|---|---|--:|--:|
| HEAD; copy of 4 KiB | requests/s | 14,143; 3,303 | 3,151; 867 |
| LIST of 100 keys; of one key; with a delimiter | requests/s | 4,531; 9,725; 923 | 393; 783; 158 |
| One client: HEAD; LIST of 100 keys; 64 KiB range | median ms | 1.1; 3.3; 1.5 | 2.9; 10.2; 6.3 |
| Deletion of 1,000 keys | median ms | 141 | 1,688 |
| 128 KiB-8 MiB: PUT; GET; copy | MiB/s | 2,300; 5,765; 2,044 | 1,458; 2,595; 962 |
| 256 MiB: multipart upload; download | MiB/s | 2,768; 7,083 | 2,185; 6,827 |
| 64 KiB range; abandoned open-ended range | requests/s | 14,769; 4,350 | 1,435; 671 |
| 500 small GET/s beside 2 uploads and 2 downloads | p99 ms | 8.7 | 17.7 |
| Written before 4 servers stopped: 4 KiB; range; 64 MiB | GET/s | 11,652; 7,944; **82** | 2,825; 1,338; **99** |
| AWS CLI, 1 GiB: upload; download | s | 3.0; 3.2 | 4.2; 4.4 |
| AWS CLI, `sync` of 500 files: upload; download | s | 3.1; 2.4 | 4.6; 3.9 |
| s5cmd, 1 GiB: upload; download; copy | s | **1.68**; 0.76; 1.74 | **1.55**; 0.86; 2.55 |
| s5cmd, 500 files: upload; download; delete | s | 0.22; 0.20; 0.08 | 0.45; 0.40; 0.31 |

### Hard disks

No physical hard disk was measured. These are counts from `skerry status --json`, and runs on a model with 120 seeks/s and 200 MB/s.

| Measure | Figure | Target | Result |
|---|---|---|---|
| [Device reads](inline-shards.md) per `pipeline` request, from empty caches | 0.60; 0.78 with an 8 MiB `object_cache`; index reads 0.1 | 1.7 | Met |
| Fsyncs per disk on the model, at 3,000 requests/s | 61/s | | |
| [One disk with 50 million records](disk-index-blocks.md), on tmpfs: restart; heap | 1.1 s; 197 MiB | 10 s; 512 MiB | Met |
| Its scan of 1,000 keys; of 100, relative to 50,000 records | 1.6x; 2.8x | 2x | **Missed for short pages** |
| [Rebuild of 50 million objects and 7 TB](heal-rebuild-rate.md) under load, extrapolated | 27-31 h; client p99 rises from 24-29 to 41-120 ms | 36 h | Met |
| The same if 10% of the objects have 128 KiB-8 MiB | 46 h | 36 h | **Missed** |

Few seeks cost space: objects up to 512 KiB occupy 4 times their size, 1 MiB twice, and from 1.5 MiB 1.33 times.

## Emulated hard disks

| XFS, 18 cores; no failure or wrong answer | Skerry 586ee3e, two runs | MinIO 2025-01-20, a run per rate |
|---|---|---|
| `cached`: worst p99, ms | 120; 105 | |
| `cold`: worst p99, ms | 238; 211, with 34%; 35% misses | 836 at 40/s, **958 at 55/s**, 1,556 at 70/s, 1,802 at 90/s |
| `cold`: read seeks/write seeks/flushes per request | 0.77/0.90/0.90; 0.79/0.89/0.89 | 4.6/11.5/11.0 at 55/s |
| `bulk` (`cold`, 22 MiB/s up, 50 MiB/s down): worst p99, ms | 1,008; 1,147 | |
| `fault` (`cold`, a server paused, a disk rebuilding): worst p99, ms | 590; 721 | |
| Rebuild, MB/s: in `fault` (idle, in `costs`) | 11.5; 12.9 (43.5; 38.7) | |
| `costs`, 10 clients, read seeks: 1-64 KiB GET (64 KiB range) | 4.3; 4.3 (1.7; 1.7) | |
| Read seeks: 128 KiB-8 MiB GET (8 MiB of a download) | 9.2; 9.0 (25; 25) | |
| Write seeks: 128 KiB-8 MiB PUT (8 MiB part) | 24; 24 (48; 40) | |
| Read + write seeks: deleting a multipart object, per part | 7 + 72; 16 + 76 | |

MinIO shared the cores with a Skerry run. Its p99 over all operations is 819 ms at 90/s.
