# Rebuilding on hard disks

Status: superseded by [Rebuilding hard disks at the peak load](heal-physical-order.md).

## Problem

A disk with 50 million objects and 7 TB should be rebuilt under load in 36 h, at 120 seeks/s and 200 MB/s.

## Method

    go test ./test/healing -v -run OnHardDisks/mixed -hard-disk-duration 30s -min-duty-cycle 1

One set of 16 modelled disks in virtual time, so CPU and network are free. Clients send that set's share of the pipeline
workload, 1,111 requests/s; their p99 without a rebuild is 23-29 ms. Their fsyncs alone keep every disk busy. Each rebuild
lasts only seconds, and includes up to 1 s of polling delay. Rows are 1 to 4 rebuilds.

| Data set | Contents |
|---|---|
| small | 30,000 objects of 1-64 KiB |
| mixed | 4,500 such objects, and 500 of 128 KiB-8 MiB |
| large | 32 objects of 128 MiB (16 where marked) |

## Options, at full duty cycle

| Healing I/O slots a disk | Source readahead | mixed: s, p99 ms | large (16): s, p99 ms |
|---|---|---|---|
| 4 | no | 6.8, 150-168 | 4.2, 263-314 |
| 4 | 2 MiB windows | 8.4, 239 | |
| **1** | **no** | 8.3-8.6, 58-59 | 3.5-4.0, 103-112 |
| 1 | 2 MiB windows | 10.1-10.2, 80-81 | |

- One slot costs mixed a fifth of its rate and divides p99 by 2.6. Chosen.
- Readahead of log-resident shards was the expected large gain, and lost in both time and latency, also after repairs were
  kept in strict log order. It was not committed. A likely cause: shards above 256 KiB are files, which it cannot help.
- 32 concurrent repairs instead of 8 took mixed from 22 to 30 medium objects/s, with 4 slots and feedback pacing.
- 4 or 8 concurrent large repairs: no difference (4.8 s against 4.7-5.0 s).
- Reads and the rebuild repaired the same shards: 216-251 MB written for 183 MB. They now share one repair (3.1-3.8 s).

## Result

| | Full duty cycle | p99 ms | Default pacing | p99 ms |
|---|---|---|---|---|
| small, objects/s | 5,600-5,800 | 47-50 | 3,000-4,800 | 34-37 |
| mixed, objects/s | 580-600 | 58-59 | 270-290 | 47-48 |
| large, MB/s | 72-77 | 118-124 | 32-39 | 70-96 |

Extrapolated to 50 million objects and 7 TB, with large objects supplying the remaining bytes:

| Objects of 128 KiB-8 MiB | Full duty cycle | Default pacing |
|---|---|---|
| None | 2.4 h + 25 h = **28 h** | 4 h + 54 h = **58 h** |
| 10% | 24 h + 21 h = **45 h** | 50 h + 45 h = **95 h** |

The target is met only with `heal throttle --min 1` and few medium objects. With the default it is not. A 12+4 code reads
12 bytes for each one rebuilt, so 54 MB/s occupies every source for about 30% of the time, in reads of 29 ms: that cannot
also keep p99 within 1.25 times 24 ms. Not tried: one source request for many small shards, and a larger limit for
log-resident shards, which would save the two extra fsyncs of each file.

Rebuilds are now paced by rate; see `heal-rebuild-rate.md`.
