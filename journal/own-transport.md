# An own peer transport

Status: current.

## Problem

One request becomes up to 16 small calls, so 40,000 requests/s are about 500,000 calls/s. Lease refreshes travel between the same servers as
64 MB of healing data, and a lease expires after 1 s. The protocol must also know whether a failed call was certainly not sent.

## Options

Only the last was built. **gRPC and HTTP/2 were rejected by reasoning, and never measured.** This entry was written afterwards.

| Option | Assessment |
|---|---|
| gRPC or HTTP/2 | A stream and a handler goroutine per call. The caller controls neither the order of frames nor when the socket is written. |
| A connection per traffic class | Avoids our own scheduler, but the classes still share the network's queues, and 48 servers need 4,512 connections instead of 1,128. |
| One FIFO connection for small calls, HTTP for data | MinIO's design, from reading its source at `7aac2a2c`. It has no priorities, and later gave locks a second connection. |
| **One TLS connection per pair, 64 KiB frames, four classes** | Chosen |

## Evidence before building

These experiments preceded Skerry's code. Their programs are not in this repository, and the runs were not repeated.

- 48 processes on a shared 32-vCPU guest exchanged 128-byte frames (mean of two 1.5 s runs). A call cost 114-159 µs of CPU at 300,000/s,
  and 57-77 µs at 700,000/s, mostly in the kernel. The cost per call halved because more frames shared a write. Control over writes
  therefore mattered more than the encoding.
- TLS added at most 8% in those runs, so there is no plaintext mode.
- On 48 four-core virtual machines, plain TCP carried 864,000 messages/s with a p99 of 8-14 ms per round, on under two cores each (one
  10 s run). A full mesh was thus feasible.

## Measured on the result

From this repository's benchmarks, in single runs:

| Mechanism | Without | With | Entry |
|---|--:|--:|---|
| Priorities and a delay-based window: p99.9 of Control beside healing at 1 Gbit/s | 583 ms | 16 ms | [transport-priorities](transport-priorities.md) |
| The window alone, same case | 52 ms | 16 ms | the same |
| Shared writes: CPU per call at 500,000/s | 40 µs | 28-30 µs | [transport-flushing](transport-flushing.md) |

The second row is the argument against a connection per class: priority inside the process left 52 ms in queues that it cannot reorder.

## What it cost

We had to write what an RPC library includes, and first got several parts wrong: versions could not be negotiated, DNS shared the 1 s
connection timeout, a server could not change its address, and three packages each invented an error encoding. See
[peer-handshake](peer-handshake.md). Handlers run on the read loop, so one that blocks stalls its connection.
