# Admission control

Status: superseded by [One fair queue](fair-queue.md), except for the paced refusals.

## Problem

At three times its capacity a server must keep memory bounded and goodput above 80%. A failover stall must cause no 503,
because htslib never retries. Slow clients and long transfers must not starve small requests.

## Design

There are three gates: small requests, uploads and downloads. With one, stalled downloads would hold every slot. A small
request holds its slot only between reading its body and writing its response. The queue is long for 3 s, which outlasts
a failover, and short after that.

## Measurements

Four servers with one tmpfs disk each, pinned to four cores of a 32-core host that was busy with other work. `pipeline`
with 2,000 index keys, one attempt per request, single runs. Capacity is a closed loop of 512 clients just before the
run. Overload is an open loop at 45,000/s with at most 10,000 requests in flight.

| Refusal | Capacity | Goodput after the first 4 s | Peak RSS per server | Lease expiries |
|---|--:|--:|--:|---|
| Immediate | 13,700/s | 3,100 to 5,800/s (about 32%) | 0.8 GB | yes |
| Paced: 500/s per processor, delay up to 3 s | 15,300/s | 12,900/s (84%) | at most 0.9 GB | none |

The wrong guess was that a 503 is cheap. With thousands of connections, reading, parsing and answering one costs roughly
70 µs, against 250 µs for a served operation, and most of that is in the kernel and net/http. Clients that send again at
once turned most of the CPU into refusals, and delayed peer traffic until leases expired. A connection that waits for
its answer sends nothing, so delaying the refusal is the backpressure that HTTP/1.1 offers.

Pacing works because clients have a bounded number of connections: in the second run 43,000 requests got a 503 and
344,000 never left the generator. With unlimited connections, only the connection limit would bound the refusal rate.
That case is not measured: runs with 18,000 and 40,000 requests in flight exhausted the generator's descriptors.

With one server paused for 4 s and 7,000/s sent to the other three, none of 63,000 requests failed; the slowest took 393 ms.

## Later limits

These protect one access key from another, and are too detailed for the [manual](../docs/s3-api.md#admission-control).

- A lone key may use all of a buffer pool but an eighth, which is reserved for keys that hold little. A running copy keeps its buffers.
- XML bodies over 128 KiB and responses over 384 KiB have a further pool, of a quarter of `memory.request_buffers`. If others wait for it, a response of a key above its share loses its connection after 5 s plus 1 s per MiB.
- If a key's queue has not drained within its longest wait, it shrinks to a quarter, and the excess is refused at once.
- DeleteObjects runs up to 128 keys of a set at once, or 32 with conditions or versions. They take up to half of the slots of small requests.
- While goroutines wait more than 20 ms for a processor, fewer small requests execute, down to 32 for each processor. That keeps the server responsive to its peers.
- Requests may occupy seven eighths of the connections, with a reserve for keys that have few. Once thirteen sixteenths wait for their clients, a further small request that does so for 1 s
  loses its connection. Health checks and prompt clients therefore always find room.
