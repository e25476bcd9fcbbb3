# Measurements up to release 071869f

Status: superseded by [Performance](../docs/performance.md).

These figures were published there, with the goals of their time. The workload is [`pipeline`](../docs/bench.md). **Worst p99** is the highest 99th-percentile latency among its ten
operations. **The fault** is one server paused for the whole measurement, while a replaced disk of another is rebuilt. Settings are the
defaults, with fsync, peer TLS and encryption at rest, unless stated. Clients use HTTP. A cell such as 36 (35-38) is the median and range
of three runs. The baseline, commit `586ee3e`, has the first storage format and no encryption at rest; its runs alternated with the others, except on hard disks.

## Hard disks

**No physical hard disk was measured.** One set of 16 servers with one [emulated disk](../test/harddisk/README.md) each ran on a virtual machine with 32 AMD EPYC
vCPUs: XFS on the `datasheet` model of a 7,200 rpm drive, without flash. The open-loop load of 1,111 requests/s is one set's share of 40,000/s, and about a third of
the reads of indexes miss the cache. There are only 100,000 keys, so the disks' own indexes are cached. Runs of 30 s at commit `020ee51` alternated with `0e13b4f`, which had 2 instead of
4 GiB per disk to rebuild. No request failed, and no answer was wrong. *Model* is what the disks alone permit in `test/harddisk/seek-model.py`.

| Measure | Skerry, each run | `0e13b4f`, each run | Model | Goal | Result |
|---|--:|--:|--:|--:|---|
| Worst p99, ms | 61; 55; 62 | 65; 58; 53 | 39 | 55 | **Missed** |
| Worst p99 beside uploads of 22 MiB/s and downloads of 50 MiB/s, ms | 72; 73; 106 | 76; 79; 80 | | 90 | **Met in 2 of 3 runs** |
| **Worst p99 in the fault, ms** | **100; 98; 101** | 180; 299; 199 | 72 | 100 | **Missed by up to 1 ms** |
| **Rebuild in the fault, MB/s** | **59.5; 59.8; 58.5** | 48; 42; 46 | 55, or 93 at 100 ms | 60 | **Missed** |

```sh
test/harddisk/run --binary ./skerry --duration 30 cold bulk fault
```

Without a fault, ranges are the slowest operation; the 106 ms are those of DELETE. In the fault, the sources' seeks are the limit. The model's rebuild
reads one sequential stream, whereas a source finds about 3 MB in one piece. The [journal](disk-time-shares.md) has the details.

These variants of the fault have one run each, without encryption. Two shared the machine at a time. HEAD needs no disk, and has a p99 of 10 ms above,
so its p99 shows that **three of them lacked CPU time**.

| Option | Worst p99, ms | Rebuild, MB/s | HEAD p99, ms | Goal | Result |
|---|--:|--:|--:|---|---|
| `--deleted-percent 60 --rebuild-gib 7` | 101 | 52 | 9 | 100 ms at 60 MB/s | **Missed** |
| `--flash /dev/shm --rebuild-gib 7` | 89 | 85 | 45 | 50 ms at 140 MB/s | **Missed** |
| `--disk-model flat` | 135 | 75 | 51 | 80 ms at 62 MB/s | **Missed** |
| `--disk-model slow`, with 1.3 times the service times | 164 | 33 | 55 | | |

### Not measured again

These figures are from commit `dc9e6e3`, with the previous scheduler, on the faster `flat` model.

| Seeks per request, on all disks, with background work | Each of two runs | Baseline | Goal | Result |
|---|--:|--:|--:|---|
| Reads: GET of 1-64 KiB | 1.21; 1.22 | 4.3 | 1.2 | **Missed** |
| Reads: range of 64 KiB | 1.06; 1.06 | 1.7 | 1.2 | Met |
| Reads: GET of 128 KiB-8 MiB | 3.7; 3.7 | 9 | 4 | Met |
| Reads: 8 MiB of a download | 4.8; 5.3 | 25 | 5 | **Met in 1 of 2 runs** |
| Writes: PUT of 128 KiB-8 MiB | 8.1; 11.5 | 24 | 12 | Met |
| Writes: part of 8 MiB | 8.7; 10.4 | 40-48 | 20 | Met |
| Writes: deletion, per part | 0.77; 1.25 | 74 | 1 | **Met in 1 of 2 runs** |

| Scenario | Result |
|---|---|
| Rebuild without clients, two runs | 130 and 144 MB/s |
| Sweep of 7 TB without clients, extrapolated from three runs of 6 GB | 13 to 18 h |
| `soak`: worst p99 per 10 s, in 30 minutes with all background work | Median 40 ms, maximum 104 ms |
| `soak` for 8 minutes with about half of each index cached, on 12 cores of a busy host, shortly before `dc9e6e3` | Median 240 ms, **maximum 1,688 ms** |

At the peak load, the latency goals therefore need each disk's index in memory or on flash.

## 48 machines

48 servers with 12 disks each ran on virtual machines with 4 AMD EPYC vCPUs, and 6 more generated 40,000 operations/s in an open loop.
A server's disks are directories on one ext4 virtual device, not hard disks. The machines share their hosts with other tenants, and
their network is a tunnel that uses about one of the 4 cores. Each run has 30 s without a fault, 30 s of the fault, and 10 s after the server resumes.

Measured at commit `dc9e6e3`. Its runs alternated with those of the baseline and of `test/messagemodel`, which only sends the
same messages and syncs the same bytes, without a fault. Each run restarts the cluster on a copy of one data set with 100,000 indexes, so reads are cached.
Another 12 GiB in the replaced disk's set make the rebuild outlast the fault. No answer was wrong, and no operation failed after retries.
About 340 requests per run were sent to the paused server itself and timed out there; the percentiles exclude them.

| Measure | Skerry | Baseline | Model | Goal | Result |
|---|--:|--:|--:|--:|---|
| Worst p99 without a fault, ms | 116 (105-124) | 174 (164-190) | 108 (100-133) | | |
| **Worst p99 in the fault, ms** | **121 (119-127)** | 193 (193-205) | | 1.1 times the model | **1.12 times, missed** |
| The same, over that without a fault | 1.03 (1.02-1.15) | 1.11 (1.08-1.18) | | 1.15 | Met |
| That ratio in the set that heals | 1.07 (1.02-1.23) | 1.36 (1.16-1.59) | | 1.15 | **Met in 2 of 3 runs** |
| Worst p99 after the resume, over that without a fault | 0.97 (0.85-1.13) | 1.09 (0.99-1.13) | | 1.15 | Met |
| p99 in the fault, ms: GET of an index | 68 (63-73) | 105 (98-108) | 66 (62-88) | 50 | **Missed** |
| Range GET | 74 (61-80) | 141 (139-141) | 68 (66-95) | 50 | **Missed** |
| DELETE | 93 (82-98) | 193 (193-205) | 65 (64-87) | 50 | **Missed** |
| Overwrite of a manifest | 87 (82-90) | 128 (128-141) | 68 (63-90) | 50 | **Missed** |
| PUT of a new key | 85 (83-94) | 162 (162-176) | 70 (64-92) | 50 | **Missed** |
| Longest time that a manifest was unwritable, s | 0.26 (0.25-0.36) | 0.54 (0.43-0.59) | | 0.4 | Met |
| Rebuild at the end of the fault, MiB/s | 10 (9-12) | 5 (5-5) | | | |

Skerry's and the model's slowest operation is a GET followed by a PUT with `If-Match`. The bottleneck is the machines' round trips: the model
also misses 50 ms, and the worst machine lost about one core to other tenants. On other sets of these machines, the model's worst p99 was 65 to 127 ms.

| Single runs of 30 s; the same commit and machines, no fault | Result | Goal | Bottleneck |
|---|--:|--:|---|
| Worst p99 with 1,440 disk operations a second per machine | **139 ms, missed** | 100 | The devices run at the cap. The median write takes about 75 ms, and GETs are no slower. |
| Worst p99 beside 0.8 GiB/s of multipart uploads | **532 ms, missed** | 150 | Not found. All operations slow down, with a quarter of the CPU time idle. An earlier commit had 193 ms on other machines. |
| 200,000 held locks beside 6.5 GB/s of healing streams: expired leases | 0 | 0 | |
| Their refresh p99.9, over that on idle links | **1.5 (37 and 24 ms), missed** | 1.2 | Not isolated. The ratio at p99 is 1.05. |

`scripts/machine-cluster.sh` runs each machine's part (`fault`, `run`, `uploads`, `locks`) and prints the ratios (`report`). `scripts/plot-latency.sh` plots a report.

## Large transfers on 16 machines

16 servers with 4 disks each ran on the same kind of four-core virtual machines, and 6 more ran 48 closed-loop clients with objects of 64 MiB. Reads are cached.
Runs of 30 s at commit `20ebece` alternated with MinIO RELEASE.2025-01-20, which has no peer TLS or encryption. No request to Skerry failed, and no answer was wrong.
A *stuttering* server is paused for 150 ms of every 500. [Shorter runs of a later build](large-transfer-cpu.md#on-separate-machines) had 0.84 times MinIO's PUT rate, and its GET rate.

| MiB/s | Skerry | MinIO | Over MinIO | Over no fault | Result |
|---|--:|--:|--:|--:|---|
| PUT | 1,636 (1,274-1,882) | 2,206 (2,008-2,278) | 0.74 | | **Missed** 1.1 times MinIO |
| Parts of 8 MiB | 1,210 (1,197-1,250) | 1,267 (1,148-1,324) | 0.96 | | **Missed** 1.1 times MinIO |
| GET | 2,398 (2,110-2,490) | 2,419 (2,407-2,437) | 0.99 | | **Missed** 1.3 times MinIO |
| One server paused: PUT | 1,607 (1,521-1,741) | 0 | | 0.98 | Met |
| Parts | 1,128 (1,126-1,180) | 0 | | 0.93 | Met |
| GET | 1,864 (1,757-1,910) | 4 (0-4) | | 0.78 | **Missed** 0.85 times no fault |
| One server stuttering: PUT | 1,698 (1,649-1,879) | 2,010 (1,748-2,017) | 0.84 | 1.04 | **Missed** twice MinIO |
| Parts | 1,144 (1,028-1,277) | 1,014 (1,002-1,017) | 1.13 | 0.95 | **Missed** twice MinIO |
| GET | 2,361 (2,292-2,477) | 2,487 (2,424-2,532) | 0.95 | 0.98 | **Missed** twice MinIO |

During a pause, MinIO's requests failed after three attempts with a timeout of 5 s. The GETs during a pause used other generator machines, of which one was
slow; two runs on the original ones gave 2,248 and 2,342 MiB/s.

Raw TCP between all 16 machines carried 7,520 (6,720-7,670) MiB/s. A PUT makes the servers receive 2.36 bytes per byte, and a GET makes them send 1.94, so the
limits are about 3,200 and 3,900 MiB/s. The bottleneck is the CPU time of the slowest machine: other tenants took up to 1.9 of its cores, the tunnel needs
CPU time too, and Skerry uses about twice as much per byte as MinIO for whole objects. The [journal](transport-flow-control.md) has the profile, and slow, jittery and lossy links.
**Where client transfers saturate a link, small calls on it have a p99 of 25 to 57 ms.**

```sh
skerry bench run put --endpoint 'http://host{0...15}:9000' --size 64MiB --clients 8 --process-count 6 --process-index $i --start-at $unix_time
go run ./test/linkload --raw-tcp --receivers 16 --addresses "$addresses" --index $i --start-at $unix_time
```

### Locks beside healing

`scripts/machine-cluster.sh locks` held 200,000 locks on 16 such machines, beside saturating healing streams for 30 s. No lease expired. The window of `cef29ee` alternated with that of `0e13b4f`.

| Links | Window | Healing, MB/s | Refresh p99.9, ms | Over idle links | Goal: 1.5 |
|---|---|--:|--:|--:|---|
| Not capped | `cef29ee` | 2,518 (2,335-2,683) | 26 (22-37) | 1.7 (1.4-1.8) | **Met in 1 of 3 runs** |
| | `0e13b4f` | 2,448 (2,317-2,770) | 34 (30-44) | 2.0 (1.7-3.4) | |
| 1 Gbit/s | `cef29ee` | 1,100 (984-1,141) | 28 (25-48) | 1.47 (1.2-1.6) | **Met in 2 of 3 runs** |
| | `0e13b4f` | 1,006 (979-1,105) | 31 (29-41) | 1.8 (1.1-1.8) | |

### A stalled server behind HAProxy

`pipeline` ran at 13,333/s on 16 such machines at `20ebece`, through `packaging/haproxy.cfg` without TLS on each generator. One server was paused for 30 s,
and no disk was rebuilt. Every request counts. None failed after retries. **This is not measured on 48 servers.**

| Each of three runs | Result, s | Goal | |
|---|--:|--:|---|
| Slowest read | 1.31; 1.34; 1.18 | 1.5 | Met |
| Slowest write, with its retry | 1.36; 1.43; 5.11 | 1.5 | **Met in 2 of 3 runs.** The [cause](peer-health.md) of three slow overwrites is not known. |

## One host

16 servers with 4 disks each and the load generator share one virtual machine with 32 AMD EPYC vCPUs. Disks are directories on tmpfs.
Clients run in a closed loop. No request failed and no answer was wrong. MinIO is RELEASE.2025-01-20, without peer TLS or encryption.

With one disk each, `scripts/bench-ingest.sh` at `68df8de8` loaded 27,600 (15,000-35,900) tiny objects a second, and DeleteObjects removed 41,600 (40,900-58,500).

| `pipeline`, 1,000 clients, alternating runs of 30 s | Commit `4881503` | `0e13b4f` |
|---|--:|--:|
| Requests/s | **50,100 (48,600-52,900)** | 58,300 (57,800-58,900) |
| Server CPU per request, µs | 497 (488-499) | 409 (407-418) |

**Commit `4881503` is 14% slower here, and the cause is not isolated.** The remaining tables are from two commits before `0e13b4f`, on other such machines.

**Both of those commits had a faster cipher for encryption at rest, which has been [removed](large-transfer-cpu.md#a-vector-cipher-built-and-reverted).**
By their profiles, its removal costs about 1% more CPU time for `pipeline`, and 2 to 4% more for the operations of the second table.

| Commit `2e58759`, 30 s, 300 clients unless stated | Skerry | Baseline | MinIO | Goal | Result |
|---|--:|--:|--:|--:|---|
| `pipeline`, 1,000 clients, requests/s | 61,100 (58,000-63,700) | 66,200 (56,300-67,800) | | 100,000 | **Missed, and 8% below the baseline** |
| Its server CPU per request, µs | 408 (396-425) | 384 (374-419) | | | |
| Successful `If-Match` updates of one key, per second | 447 (418-450) | 200 (177-202) | | 300 | Met |
| PUTs of 4 KiB per second | 25,600 (24,500-25,600) | 20,400 (18,600-21,000) | 1,590 (1,570-1,720) | 20x MinIO | **16x, missed** |
| GETs of 4 KiB per second, of 100,000 keys (MinIO: 5,000) | 77,700 (76,800-78,000) | 59,800 (57,300-60,400) | 3,690 (3,480-4,090) | 25x MinIO | **21x, missed** |

The next two tables are from another such machine. **Other tenants took 3 to 12% of its CPU time in the runs of the baseline and MinIO, and 1 to 2% in
Skerry's**, which favours Skerry. The PUT runs end after 3 to 9 s, to fit in memory.

| Commit `b802770`, operations/s | Clients | Skerry | Baseline | MinIO | Goal | Result |
|---|--:|--:|--:|--:|--:|---|
| Range of 64 KiB, 10 s | 300 | 32,600 (30,400-33,500) | 23,600 (10,500-34,300) | | The baseline | Within its range |
| PUT of 128 KiB | 300 | 5,920 (5,450-5,950) | 6,250 (6,100-7,160) | | The baseline | **0.95x, missed** |
| PUT of 129 KiB | 300 | 4,910 (4,510-5,300) | 4,680 (4,290-4,840) | | 0.8x 128 KiB | 0.83x, met |
| PUT of 1 MiB | 64 | 1,490 (1,460-1,550) | | 859 (682-870) | MinIO | 1.7x, met |
| GET of 1 MiB, 5 s | 64 | 4,840 (4,750-4,990) | | 1,510 (1,440-1,510) | MinIO | 3.2x, met |
| PUT of 8 MiB | 32 | 354 (350-356) | | 323 (320-334) | MinIO | 1.1x, met |
| GET of 8 MiB, 5 s | 32 | 753 (707-772) | | 620 (537-652) | MinIO | 1.2x, met |
| PUT of 64 MiB | 16 | 43.7 (41.6-45.2) | 43.2 (40.2-45.7) | 43.4 (41.4-48.0) | 2x MinIO | **1.0x, missed** |
| GET of 64 MiB, 30 s (baseline: 10 s) | 16 | 95 (91-96) | 86 (82-91) | 102 (93-104) | 1.5x MinIO | **0.94x, missed** |
| GET of 256 MiB, 10 s | 1 | 7.4 (6.6-7.4) | 6.7 (5.6-7.7) | | The baseline | Within its range |

| Commit `b802770`, 10 s | Skerry | Baseline | Goal | Result |
|---|--:|--:|--:|---|
| `pipeline` with all disks on one ext4 virtual device, requests/s | 44,000 (39,000-47,900) | 39,100 (15,900-41,100) | The baseline | The ranges overlap |
| 48 servers with 12 disks: server CPU of a one-key LIST, over a HEAD | 6.3 (6.1-6.6) | | 4 | **Missed** |

```sh
scripts/bench-one-host.sh /dev/shm/cluster skerry 'pipeline|counter|4KiB'
scripts/bench-one-host.sh /dev/shm/cluster minio 64MiB
DURATION=10s SERVERS=48 DISKS=12 scripts/bench-one-host.sh /dev/shm/cluster skerry 'head|list-one'
```

CPU time limits these workloads. The floors are estimates from profiles and a model
([small requests](one-host-cpu.md), [large transfers](large-transfer-cpu.md), [listings](listing-cost.md)).

| Server CPU per request | Measured | The goal needs | Floor | Largest costs |
|---|--:|--:|--:|---|
| `pipeline` | See above | 260 µs | 320 µs with the same messages | HTTP and client sockets; peer sockets and TLS |
| PUT of 64 MiB | 564 ms | 340 ms | 270 ms | MD5, kernel copies, peer TLS, thread wake-ups |
| GET of 64 MiB | 258 ms | 180 ms | 125 ms | Kernel copies, peer TLS, TCP, thread wake-ups |
| One-key LIST | 3.6 ms | 2.2 ms | 2.4 ms with the same scans | 180 index seeks and 15 messages |

The optional features are encryption, an audit line per request, a key policy, a quota, and lifecycle and CORS rules. At commit `d3ed6b7`, on another
such machine, `FEATURES=none` and `FEATURES=all` gave this server CPU per request. The PUT runs end after about 5 s, to fit in memory.

| Workload | None | All | Increase |
|---|--:|--:|--:|
| `pipeline`, µs | 403 (402-403) | 429 (425-434) | 6% (goal: 10%) |
| 64 MiB PUT, ms | 504 (472-555) | 544 (529-548) | Within the range |
| 64 MiB GET, ms | 258 (250-287) | 263 (262-263) | Within the range |

Open-loop overload and 200,000 held locks on one host were
[measured only on the baseline](first-format-results.md). There, MinIO saturated at 1,700 `pipeline` requests/s.
