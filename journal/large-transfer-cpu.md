# The CPU time of ranges and large transfers

Status: current.

## Problem

Ranges, PUTs of 128 KiB and single downloads were 6 to 12% slower than with `586ee3e`. Transfers of 64 MiB were slower than MinIO's, against
goals of twice its PUT rate and 1.5 times its GET rate. One change below was kept, and it affects only ranges.

## Each pass over the bytes

`perf` samples of the 16 servers at `8c1f784`, in %, by call stack. The servers had 6 cores of a host with a load average of 200, which
inflates scheduling. The processes were seconds old, which inflates the row of memory management.

| Cost | GET of 64 MiB | PUT of 64 MiB | Range of 64 KiB | PUT of 128 KiB |
|---|--:|--:|--:|--:|
| System calls on the client's socket | 8.4 | 4.3 | 4.9 | 1.0 |
| MD5 | | 14.2 | | 4.7 |
| Reed-Solomon and checksums | 0.6 | 2.8 | 0.4 | 1.5 |
| Peer TLS, both ends | 14.7 | 7.7 | 5.7 | 9.8 |
| Copies in the transport and `crypto/tls` | 6.2 | 3.5 | 2.5 | 5.1 |
| System calls on peer sockets | 18.3 | 13.0 | 12.0 | 13.0 |
| Other code of the transport | 8.3 | 6.8 | 9.2 | 8.2 |
| Encryption at rest | 5.9 | 3.7 | 4.3 | 4.5 |
| `pread` or `pwrite` | 5.2 | 8.8 | 5.3 | 10.9 |
| Go scheduler, its monitor thread and wake-ups | 16.4 | 15.7 | 10.7 | 9.8 |
| Page faults, huge pages and garbage collection | 3.6 | 7.1 | 14.2 | 4.8 |

`586ee3e` has neither encryption at rest nor the prefetch of a range, which allocated a buffer for each request.

**The floor** is MD5, both ciphers, coding, checksums and the kernel's copies. In the [idle host's profile](one-host-cpu.md#large-objects) these
are 46% of a PUT and 43% of a GET, generator included: about 270 and 125 ms. On 32 cores the goals leave the servers 340 and 180 ms, and they use
564 and 258. So the goals are above the floor, but need 60 to 75% of all other work removed.

## Options

| Change | Result | Kept |
|---|---|---|
| Recycle the buffer of a prefetched range (`5c1f543`) | Its allocation alone was 2.7% of the profile. Not timed by itself. The commit message's "over a tenth" is the whole row of memory management, and overstates it. | Yes |
| Vector cipher (`3973f0f`) | See below | No |
| Window and `TCP_NOTSENT_LOWAT` of at least 1 MiB | 98 (94-101) GETs/s against 99 (98-100) | No |
| Reno instead of the host's BBR on peer sockets | 102 (101-107) GETs/s, at 247 against 255 ms | No: that is the operator's setting, and only loopback was measured |
| Both | 100 (95-104) GETs/s | No |
| Socket writes that wait without the runtime's system call hooks; file I/O in pieces of 128 KiB; read-ahead of 4 MiB; 2 or 8 threads | Unknown: the control varied from 65 to 73 GETs/s on a host with other tenants, and no variant clearly exceeded that noise | No |

The rows with ranges are three alternating runs of 3 s on an idle host. A wrong guess was that the credit frames of a small window were the
largest avoidable cost.

AES-GCM and the copies around it are a fifth of a GET. Reducing them means replacing the record layer of `crypto/tls`, which we did not build.
The test kernel has no kernel TLS.

## A vector cipher, built and reverted

`3973f0f` computed the same AES-256-CTR key stream with AVX-512 VAES, four blocks per instruction. One run on a busy host:

| Bytes | Standard library, GB/s | VAES, GB/s |
|---|--:|--:|
| 300 | 0.26 | 2.4 |
| 4 KiB | 1.5 | 20.7 |
| 1 MiB | 4.7 | 20.3 |

The standard cipher is 0.8% of `pipeline`, 3.0% of a large PUT, 3.3% of a range, 3.7% of a PUT of 128 KiB and 4.8% of a large GET. The change
should save three quarters of that. End to end, on the host with other tenants, the gain was within the noise: GETs took 292 and 277 ms with it, and
288 and 278 ms without.

`52d3d30` reverted it. Encryption at rest must come from a library, and a few percent do not justify an own AES with a fallback.
The published one-host figures were measured before the revert.

## What remains

- Ranges and single downloads are within the baseline's range, but other tenants slowed two of its runs. Its best runs were 5 and 4% above Skerry's medians.
- PUTs of 128 KiB were 5% slower than the baseline's even with the vector cipher, so encryption is not the whole cause.
- `pipeline` was 8% slower, although PUTs and GETs of 4 KiB were 25 and 30% faster. An earlier comparison at `73f0a86` gave 65,300 (63,800-66,200)
  against 65,900 (64,700-67,300) requests/s. The cause was not found. The two profiles have the same shape. In one pair of short runs, Skerry sent 5%
  more bytes to peers per request, wrote 24% more bytes and made 10% fewer syncs.

## On separate machines

The question that one host cannot answer: when clients and servers have their own processors, do transfers of 64 MiB reach 1.1 times MinIO's PUT rate and 1.3 times its GET rate?

16 virtual machines of four cores each had four directories, and six more ran `skerry bench put` or `get --keys 96` with `--size 64MiB --clients 8` for 10 s. The systems alternated, and Skerry had the changes of [Fewer seeks for uploads](upload-seeks.md).
**The machines lost 9 to 22% of their time to other tenants,** and their network is a tunnel that uses their own cores.

| | Skerry | 8726206 | MinIO |
|---|--:|--:|--:|
| PUT, MiB/s | 1,555; 1,146; 1,478 | 1,171; 1,197; 1,376 | 1,421; 1,760; 1,766 |
| Server CPU of a PUT, ms | 878; 969; 900 | 1,017; 1,011; 959 | 470; 445; 437 |
| Mean; highest load of a machine, % | 70; 90 | 69; 90 | 57; 83 |
| GET, MiB/s | 1,600; 1,683 | 1,370; 1,978; 1,414 | 1,619 |
| Server CPU of a GET, ms | 438; 425 | 386; 344; 433 | 163 |
| Mean; highest load, % | 52; 85 | 52; 87 | 36; 78 |

**Both targets are missed:** the medians are 0.84 and 1.0 times MinIO's. Our timetable was too tight. It cut off some generators of four GET runs, which are omitted, and it stopped the servers 3 s after the PUTs' window,
which is the likely cause of up to 12 timeouts in seven of the nine runs, of all three systems. No answer was wrong.

The servers account for less than half of the machines' load, and the tunnel and the kernel for the rest. The busiest machine is near saturation, and every stream needs it.
A new profile on one host has no large item to remove. A PUT spends 15% in MD5, 11% in the two ciphers, 9% in copies and 14% in thread switches; a GET 17% in the ciphers, 19% in copies and 16% in switches.
Two of a GET's five copies in user space could go, for an estimated 4%. The others belong to `crypto/tls` and the transport's framing. No change was made for CPU time.
