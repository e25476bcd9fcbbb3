# Pacing a rebuild by rate

Status: current.

## Problem

With a duty cycle alone (`heal-pacing.md`), a rebuild ran in bursts of 4,096 keys or 8 x 4 MiB. More than 1% of the requests
overlapped a burst at any duty cycle, and the floor guaranteed no rate: 58 h for 7 TB on hard disks (`heal-hard-disks.md`).

## Choice

Two token buckets, for records and for extent bytes, fill at `baseRate * duty / (1 - duty)`. A worker takes the tokens that
have accumulated, so fast sources get small batches and slow ones get large, sequential ones. The byte floor follows from the
36 h target. Fixed small batches were not built: each costs a seek per source.

## Modelled hard disks

Method and data sets as in `heal-hard-disks.md`; `-max-duty-cycle 0.1` holds the floor. Each row has 2 to 4 rebuilds of 5 to
12 s, including their start. Client p99 without a rebuild is 24-29 ms.

| | Duty cycle (p99 ms) | **Rate, default** | Rate, held at the floor |
|---|---|---|---|
| small, objects/s | 3,000-4,800 (34-37) | 4,300-5,600 (41-47) | 2,700-2,850 (39-42) |
| mixed, objects/s | 270-290 (47-48) | 570-610 (58-60) | |
| large, MB/s | 32-39 (70-96) | 68-76 (99-120) | 55-66 (85-87) |
| 50 million objects and 7 TB, small and large | 58 h | **27-31 h** | 34-39 h |
| The same with 10% of 128 KiB-8 MiB | 95 h | **46 h** | |

The gain comes from the higher floor, and p99 pays for it. Reads did not get larger than 4 MiB. Medium objects still miss the
target: each costs 12 seeks, and they already run as fast as at full duty cycle.

Failed first: at the floor, large took 13-19 s, although copying ended after 6 s. The inspection of queued records still
paused for nine times its duration. It now takes record tokens.

## Processes on tmpfs

`scripts/local-cluster.sh rebuild`, 16 servers x 4 disks, about 45,000 objects, binaries alternating. The load average was 45 to
125 on 32 cores, so neither the rates nor p99 show whether the targets are met.

| | Duty cycle | Rate |
|---|---|---|
| Idle after a restart, objects/s | 10,600; 10,900; 8,000 | 12,000; 10,700; 10,400 |
| CPU of all servers, µs per object | 281; 276; 299 | 284; 293; 268 |
| 6,000 requests/s, objects/s | 2,900 | 7,300; 3,800 |
| p99 before, during (ms) | 463, 315 | 95, 60; 112, 127 |

CPU per object did not fall. Index lookups are 34% of the profile: each key is looked up on all 15 peers, and again on the 4
that supply shards. Asking only those 4 would change a rule, because the new disk must know which peers lack each version.
