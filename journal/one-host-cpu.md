# Where the CPU time of one host goes

Status: current.

16 servers x 4 disks on tmpfs and the generator share 32 vCPUs. `pipeline` saturated at 58,700 requests/s. The goal of 100,000 needs
about 290 µs per request including the generator, instead of about 500. Figures are single runs of 2 to 12 s. Each table, or row with
its own control, comes from one otherwise idle virtual machine; these differed in CPU model.

## Small requests

Profile of `pipeline` on a busy host, in % of the CPU time of servers and generator:

| Part | % |
|---|--:|
| Peer sockets, TLS and framing | 20 |
| Gateway: net/http, client sockets and S3, of which signatures are 1 and metrics 0.6 | 21 |
| Generator | 19 |
| Handlers on the read loops: validation, lock tables, log buffers | 13 |
| Workers: commits, index and range reads | 10 |
| Go scheduler | 7 |
| Log writes, checkpoints and compaction | 6 |
| Garbage collection | 2 |

No Go function but `memmove` (2.7%) exceeds 1.1% by itself. Allocation is 4.5% in all, and stack growth 0.2%.

| Change | Requests/s | Control | Server CPU µs | Control | Kept |
|---|--:|--:|--:|--:|---|
| [Huge pages](huge-pages.md) | 65,800 | 64,000 | 378 | 397 | Yes |
| Profile-guided build (`de3f462`) | 65,800 | 65,700 | 378 | 380 | No |
| Each server bound to two CPUs (`0609163`) | 57,200 | 65,800 | 357 | 378 | No |
| `GOMAXPROCS=2` instead of 4 | 52,300 | 55,200 | 402 | 441 | No |
| A peer write per 300 instead of 125 µs, delayed up to 5 ms | 54,600 | 55,200 | 425 | 441 | No |
| 4 instead of 10 generator threads | 48,700 | 55,200 | 497 | 441 | No |

A wrong guess was that most misses are cache lines moving between cores: binding saved only 6%, and left cores idle beside the
holders of hot keys.

Client sockets now bypass the scheduler's system call hooks, as peer sockets did (`c0af215`). The monitor thread that those hooks wake
was 4% of a profile of cached GETs. That is an estimate of the gain; it was not measured by itself.

### The floor

Server CPU per operation at 20,000/s on a **busy** host, in two alternating runs. Batches are smaller than at saturation, so only the ratios matter.

| Program | µs |
|---|--:|
| `test/messagemodel -pattern empty`: net/http and the bodies | 215; 224 |
| `-pattern ranges -flush-delay 2ms`: also the peer messages, TLS and log writes | 679; 670 |
| Skerry | 849; 876 |

Everything that the model omits is a fifth of the cost, and the goal needs two fifths less. That takes fewer messages per request, or a
cheaper HTTP server and transport than the model's. None of these was built.

### Optional features

With encryption, the audit log, a policy, a quota, lifecycle and CORS rules, saturated `pipeline` took 396 µs against 377 µs with none of
them (`de3f462`, idle host): 5% more. The generator sends no `Origin`, so no CORS rule is evaluated. For 64 MiB objects, one pair on a busy host gave
241 against 214 ms for a GET and 671 against 506 ms for a PUT. The profiles below attribute only 5% to encryption. Three more pairs
were unusable, and one had timeouts, at a load average above 200.

## Large objects

Flat profiles of 64 MiB transfers by 16 clients, in % of the busy time:

| | MD5 | Kernel copies | User-space copies | Peer TLS | Encryption at rest | Wake-ups | Checksums and coding |
|---|--:|--:|--:|--:|--:|--:|--:|
| PUT | 13 | 14 | 8 | 10 | 5 | 10 | 4 |
| GET | | 23 | 9 | 14 | 5 | 8 | 1 |

Twice MinIO's PUT rate needs half the CPU per byte, which is more than MD5, both encryptions and all user-space copies together (36%).

- **Multi-buffer MD5 was rejected.** CPU ms per 64 MiB with 1, 2, 4 and 16 streams, on a busy host with AVX-512: `crypto/md5` 98, 96, 96
  and 99; `minio/md5-simd` 1.1.2 162, 168, 91 and 48. At 16 streams each took 559 instead of 201 ms. A gateway here has one upload on average.
- **A transport window of at least 1 MiB** lowered GETs from 95 to 84/s.
- **Uploads are hashed in the stripe buffer** (`b402922`), which removes a copy. The gain is below the noise: one client uploads 7.3
  objects/s, as with `586ee3e`. The same commit lets a copy take the MD5 from its source's ETag; see the 8 MiB copy below.
- **Untouched memory** of a new virtual machine made 64 MiB PUTs look like a regression: 17/s at 1,500 ms of CPU. On a machine whose
  tmpfs had been filled once, they ran at 48/s and 550 ms.

## Other operations

Operations/s at `b402922`, which encrypts at rest. Other tenants took 11 to 18% of the CPU time, most during the baseline's run.

| Operation | Clients | Skerry | `586ee3e` | MinIO |
|---|--:|--:|--:|--:|
| GET of 4 KiB, 2,000 keys | 300 | 50,900 | 39,900 | 1,740 |
| PUT of 4 KiB, new keys | 300 | 19,200 | 14,600 | 930 |
| Copy of 4 KiB | 300 | 15,400 | 12,400 | 550 |
| Deletion of 1,000 keys | 16 | 51 | 38 | 10 s each |
| PUT of 128 KiB | 300 | **4,440** | 4,810 | 950 |
| PUT of 129 KiB | 300 | 3,560 | 2,870 | 920 |
| Range of 64 KiB | 300 | **19,200** | 21,000 | 1,320 |
| Abandoned open-ended range | 16 | **2,570** | 2,740 | 590 |
| GET of 8 MiB | 32 | 598 | 526 | 541 |
| Copy of 8 MiB | 16 | 232 | 180 | 165 |
| 64 MiB in parts of 8 MiB | 16 | 22.5 | 16 | 16 |
| PUT of 64 MiB | 1 | 7.3 | 7.3 | 5.4 |
| PUT of 64 MiB | 16 | **34.5** | 33 | 40 |
| GET of 256 MiB | 1 | **6** | 6.5 | 3 |

On another machine, 16 clients read 95 objects of 64 MiB a second, and 108 from MinIO. The losses against the baseline are where many bytes are
encrypted per request: an unaligned range decrypts two blocks of 64 KiB, and an inline object is stored at four times its size.

## Before these changes

Three runs each, alternating with 586ee3e, on an idle host.
Clients run in a closed loop for 30 s. Measured at commit `2c3c5c8`; no request failed and no answer was wrong.

| Measure | Skerry | Baseline | Goal |
|---|--:|--:|--:|
| `pipeline`, 1,000 clients, requests/s | **58,700 (55,600-59,900)** | 62,500 (45,500-65,300) | 100,000 |
| Its server CPU per request, µs | 444 (434-453) | 404 (389-528) | |
| 4 KiB PUT of new keys, 300 clients, requests/s | 18,600 (15,800-18,900) | 19,400 (13,900-19,500) | |

In the first pair of runs, other tenants took CPU time, mostly from the baseline.
