# When the transport writes

Status: current.

## Problem

Sixteen servers on one host exchange about 500,000 small calls per second. A socket write and the
wakeup that it causes cost far more than the frames in it.

## Method

`GOMAXPROCS=2 go test -run '^$' -bench Mesh -benchtime 1x ./internal/cluster/transport`: 16 processes, TLS over
loopback, random peers, requests of 30 B to 8 KiB (mean 1.5 KiB), empty replies, 4 s. Shared 32-vCPU KVM
guest with compilers running beside it; single runs, or the range of several. CPU covers both ends and
the generator. Go's timers make the generator send in bursts of about 1 ms, which favours immediate flushing.

## Options, at 500,000 calls/s

| Policy | Writes/call | CPU µs/call | p50, p99 ms | On 8 cores: CPU µs/call | p50, p99 ms |
|---|--:|--:|---|--:|---|
| Immediate (`writeInterval` 0) | 1.26 | 40.1 | 0.5, 4.9 | 15.5 | 3.4, 22 |
| **Adaptive: 8,000 writes/s, at most 2 ms** | 0.26 | 28.1-29.6 | 2.8-3.5, 9-16 | 13.5 | 5.8, 40 |
| Adaptive: 4,000 writes/s, at most 4 ms | 0.13 | 23.1 | 4.7, 10 | 13.3 | 4.9, 15 |
| 2 ms, rounds aligned to the wall clock | 0.21 | 27.5 | 3.6, 11 | 13.0 | 5.7, 28 |
| 2 ms, reads polled per round (`SO_RCVLOWAT`) | 0.26 | 20.4 | 3.7, 8.9 | 14.0 | 3.9, 13 |
| 2 ms, `Syscall` instead of `RawSyscall` | 0.26 | 30.3 | 3.1, 10 | 14.7 | 3.5, 19 |

| Other loads | Immediate | Adaptive |
|---|---|---|
| Idle: p50 | 307 µs | 304-408 µs |
| 160,000 calls/s: CPU µs/call; p50 | 98; 0.2 ms | 66-89; 2.0-2.5 ms |

With `GOMAXPROCS=32` the adaptive policy took 36.6 µs per call at 500,000 calls/s, so servers that share
a host should divide its cores. A call allocates 2.2 objects, one of them the benchmark's closure.

## Findings

- Wrong guess: that CPU is proportional to writes. Five times fewer writes saved 26-30%. In `perf`, 28% of
  all samples are under `sock_def_readable`, waking the receiver, and 20% are in the Go scheduler; AES is 4%.
- That cost exists only while cores are idle. Confined to 8 cores, every policy carried the full load at
  13-16 µs per call. CPU per request measured on a half-idle host overstates the cost at saturation.
- Polled reads save 30% on an idle host and nothing on a busy one. They need a second read mode that
  would also delay credit frames, so they were not kept.
- The gain of `RawSyscall` (2-8%) is within the noise of these runs.

## Choice

Adaptive at 2 ms: it saves 13% of CPU on busy cores and 26-30% on idle ones, and adds about 2.4 ms per round
trip under load and nothing when idle. The CPU target is tighter than the latency target. `writeInterval`
and `maxFlushDelay` in `flusher.go` set the trade-off; they were not tuned under the full workload.

## Bulk

A connection with 128 KiB ready bypasses the flusher and encrypts on its own goroutine, straight from the
caller's slices. With 256 KiB and 1 MiB requests the mesh moved 8.5 and 11.4 GiB/s (9.5 with `GOMAXPROCS=32`),
at 2.3 CPU seconds per GiB: AES-GCM 36%, user-space copies 15%, kernel copies 7%.

## A budget that follows the round trip

The holder of one hot key exhausted its budget of 8,000 writes a second while the other servers were idle, and its flush delay became most of
each request. 16 x 4 on tmpfs on a busy host; the variants alternated every 2 s in one run, and each cell is the mean of 3 to 5 seconds.

| Writes a second | `counter`, 300 clients, updates/s | `hot-key`, overwrites/s | `pipeline`, saturated |
|---|--:|--:|--:|
| 8,000 | 206 | 43,600 | 45,700 |
| 33,000 | 375 | 53,800 | 40,700 |
| | | | |
| 8,000 | 202 | 43,900 | 51,300 |
| **24 per round trip of the typical server, from 8,000 to 33,000** | 353 | 50,400 | 48,500 |

On 48 machines the round trip keeps the budget at 8,000. Raising it there added 0.2 to 2.5 ms to the median GET in five comparisons, and
a flush delay of 6 ms added 6 ms. Neither changed the p99 beyond the noise, nor did a delay of 1.5 ms or dropping the exemption of quiet links.

## Switching two mechanisms off

`pipeline` at 13,333/s on 16 four-core machines at 20ebece, in three alternating runs of 30 s. The median is that of one generator.

| Variant | Server CPU, % of a core | Median, ms | Worst p99, ms |
|---|---|---|---|
| Both on | 93; 96; 98 | 12.9; 14.0; 12.0 | 69; 73; 46 |
| `net.Conn` instead of raw sockets, so that each write wakes a goroutine | 102; 102; 104 | 12.9; 14.8; 11.8 | 75; 69; 45 |
| Quiet links not exempt from the budget | 97; 97; 99 | 12.2; 13.6; 10.4 | 69; 78; 60 |

Raw sockets save 6% of the CPU time, which just exceeds the range, and stay. The exemption shows no gain, as on 48 machines above, and 247c59a removed it.
