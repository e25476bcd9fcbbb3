# Combining a hot key's requests

Status: current.

## Problem

With 400 closed-loop clients per server, [throughput collapsed](separate-machines.md#saturation) at 48 and 96 servers. Thousands of clients queued at the
holder of the hottest manifest. The holder batches commits, but it still receives each request, lists each write in the record, and validates each read separately.

## Options

| Design | Result |
|---|---|
| `singleflight` at the gateway | Wrong. A read that joins a running call can miss a write that was acknowledged before it arrived. The simulation finds that mutation in 3 seeds. |
| **A gateway has 4 reads and 4 overwrites of a key in flight; the newest waiting request then calls for all that wait** | Kept (ff57551). |
| The holder has 8 validation rounds of a key in flight; waiting reads share the next | Built (1889896) and reverted. |

A limit of 1 would combine more, but at 40,000/s a third of the hottest key's reads would wait for a round trip. With 4 it is about one in 1,000 (Poisson,
0.4 calls in flight). No request waits longer than 200 ms, so calls that are stuck at a failed holder do not block a key.

The newest overwrite is the one sent, since a client's retry or next version arrives later. The others are never sent, so they need no ticket and no resolution.
Two cases need care. A late write may replace only its predecessor, so its result is not shared. A call that ends with its own client's context says nothing to the others.

## Measurements

Single runs of 5 s on a busy host (load average 150 to 690 on 20 cores), tmpfs, one key of 4 KiB.

| 16 servers, 1,000 clients | Before | Gateway | Gateway and holder |
|---|--:|--:|--:|
| GET/s | 55,000 | 81,200 | 88,200 |
| Server CPU per GET, µs | 154 | 115 | 110 |
| Overwrites/s | 45,400 | 60,200 | 56,400 |
| Server CPU per overwrite, µs | 221 | 159 | 177 |

| 48 servers, 600 clients, each run | Before | Gateway | Gateway and holder |
|---|--:|--:|--:|
| Thousands of GET/s | 24, 27, 19 | 39, 35, 24 | 51, 16, 26, 21, 29 |
| p99, ms | 104, 135, 76 | 34, 41, 55 | 26, **1,196**, 59, **664**, 56 |

In adjacent runs, shared validations saved about a quarter of the holder's CPU per read. We did not find the cause of their two stalls. The host may be to
blame, but 8 slow rounds do block every read of the key, and the gain did not justify that risk. At an open-loop 10,000 GET/s they changed nothing.

Conditional writes and deletions are not combined: each has its own answer.
