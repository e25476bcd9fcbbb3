# Extent layout: unit size, shard count and throughput

Status: superseded by [Containers instead of a file per shard](extent-containers.md). The shard count is now that of [Objects of 128 KiB to 8 MiB](extent-medium-objects.md).

## Problem

Large objects must stream at 2,740 MiB/s (PUT) and 7,170 MiB/s (GET) on one 32-core host, while a 64 KiB
range costs as few seeks as possible and latency does not jump at the inline limit.

## Method

`skerry bench`, 16 servers x 4 disks on tmpfs, peer TLS, 64 MiB objects, 16 clients; GET for 3-5 s, PUT of 160
objects. **Other work occupied 40-90% of the 32 vCPUs before or during every run**, and the servers obtained only 8-19
cores. Throughput therefore mostly measures the competition; CPU per operation is the comparable figure.
Neither target was reached or refuted.

## Unit size

The unit is the run of object bytes that one shard holds in a stripe, and one message. `GOMAXPROCS=8`,
read-ahead of 18-24 MiB, one figure per run.

| Unit | Disks per unaligned 64 KiB range (computed) | Buffer per stripe | GET CPU ms | PUT CPU ms |
|---|--:|--:|---|---|
| 64 KiB (not built) | 2 | 1 MiB | | |
| 256 KiB (first version) | 1.25 | 4 MiB | 223, 229, 235 | 510, 517 |
| **512 KiB** | 1.125 | 8 MiB | 225, 241 | 479, 539 |
| 1 MiB | 1.06 | 16 MiB | 205, 236 | 471, 479 |

The CPU differences are within the noise. 512 KiB was chosen for seeks: it halves the disk reads of a
download and saves 10% of a range's. 1 MiB would leave room for only 64 concurrent uploads in 1 GiB.

## Where the time goes

With 256 KiB units, from `perf`:

- GET, 3.5-4.7 CPU seconds per GiB: socket writes 28%, AES-GCM 17%, `pread` 9%, user-space copies 8%, socket
  reads 7%, checksums 1%. With the generator's 0.4 s per GiB, 32 fully used cores would give about 7,700 MiB/s.
- PUT, 7.5-9.8 CPU seconds per GiB: MD5 21%, `pwrite` 13%, AES-GCM 10%, socket writes 10% and reads 8%,
  Reed-Solomon 2%, checksums 1%. The same extrapolation gives about 3,700 MiB/s.

| Variant (256 KiB units, consecutive runs) | GET MiB/s | Server cores | CPU ms |
|---|--:|--:|--:|
| Defaults (`GOMAXPROCS=2`, read-ahead 9 MiB) | 3,456; 2,987 | 13.5; 12.6 | 251; 271 |
| Transport window of at least 1 MiB | 3,584 | 14.3 | 255 |
| The same, and `TCP_NOTSENT_LOWAT` 1 MiB | 3,840 | 15.2 | 254 |
| `GOMAXPROCS=4` | 4,864 | 19.0 | 250 |
| `GOMAXPROCS=4` and the larger window | 3,947 | 16.2 | 262 |
| Read-ahead 3 MiB | 2,773 | 12.5 | 289 |
| Read-ahead 24 MiB | 3,072 | 12.9 | 268 |

The final code gave GET 2,144 and PUT 975 MiB/s with `GOMAXPROCS=2` on 9 cores, and 3,408 and 1,546 with
`GOMAXPROCS=8` on 13. The best PUT of any variant was 1,983. The likely reason for the difference is that clients
choose gateways at random: a gateway with three streams needs more than two cores, and every other stream waits
for its shards. A PUT's p99 was 2.2-2.4 s with two processors and 0.8-1.5 s with four or eight.

## Shard count of small extents

| Option | Seeks to read 256 KiB; 1 MiB; 2 MiB | Space at these sizes | A write waits for |
|---|---|---|---|
| Always 12 | 12; 12; 12 | 1.33x | all 16 disks |
| **One per 128 KiB, from 4 to 12** | 4; 8; 12 | 4x; 2x; 1.33x | 12 disks up to 1 MiB |
| One per 256 KiB | 4; 4; 8 | 4x; 4x; 2x | 12 disks up to 2 MiB |

These figures are computed. The choice continues the inline code, and an object below 1.5 MiB never
occupies more than 2 MiB. Median latency with one client, 60 operations each, first reads, 256 KiB units:

| Size | 128 KiB (inline) | 129 KiB | 512 KiB | 1 MiB | 2 MiB | 8 MiB |
|---|--:|--:|--:|--:|--:|--:|
| PUT ms | 7.0 | 11.7 | 15.1 | 10.0 | 16.6 | 35.8 |
| GET ms | 4.2 | 4.2 | 6.7 | 7.7 | 11.4 | 21.3 |

GET has no step. PUT has one of about 1.7x, because it adds a round for the shards and one for confirmation.

## Inline codec

4 of 16, 8 KiB: encoding takes 5.7 µs and 3 allocations; decoding from parity takes 11 µs and 7, with the
inverse cached. Most allocations are inside the library. Removing them would need our own matrix code for
under 2% of a request's CPU budget, so they remain.
