# Throughput far beyond saturation

Status: current.

## Problem

With 400 closed-loop clients per server, [96 servers served 360 operations/s each](separate-machines.md#saturation), against 2,760 at 16.

`pipeline --manifests 2` reproduces that on 16 machines, because its hottest key then gets as many servers' shares of the requests as at about 56.
The logs showed full key queues, overflowed request lists, expired leases, and peers that were silent for some gateways only.

## Two causes

1. Thousands of requests queued at one holder. [Combining them at the gateways](hot-key-combining.md) ended the full queues and nearly all failures.
2. Leases still expired, and round trips of pings reached 600 ms. The transport sends pings first, but Go has no priorities for goroutines. The read loop
   that answers a ping waits in the same run queue as up to 1,024 admitted requests. A busy server therefore looks stalled. Its writes are then resolved
   and sent again, and its locks are revoked and recovered. Clients that choose a server at random also accumulate at the slowest one.

The fix for the second is a limit on executing requests that follows the time of one `runtime.Gosched`. Above 20 ms the limit falls, and otherwise it grows.
We rejected a lower fixed limit: requests that wait for hard disks need the slots and use no processor.

## Measurements

Single runs, with a lower bound of 16 requests per processor. Expiries cover the whole run, and failovers about its measured part. No answer was wrong.

| 16 one-core machines, 2 manifests, 15 s | Clients per server | Operations/s | Failed | Timeouts | Lease expiries | Failovers | Longest unwritable, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 25 | 3,470 | 0 | 0 | 0 | 0 | 0.4 |
| Before | 400 | 3,100 | 8,472 | 11,577 | 118 | 13,776 | 9.5 |
| Combining, two runs | 400 | 4,350; 5,270 | 22; 0 | 7,846; 6,480 | 163; 145 | 9,703; 4,328 | 3.8; 6.2 |
| **Combining and the limit** | 400 | 4,930 | 82 | 2 | 0 | 143 | 0.3 |
| The same, and abandoned forwards canceled | 400 | 5,420 | 6 | 44 | 6 | 128 | 1.2 |

| 16 four-core machines, with combining, 10 to 12 s | Clients per server | Operations/s | Failed | `SlowDown` | Timeouts | Failovers | Longest unwritable, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| No limit | 400 | 48,200 | 0 | 0 | 0 | 645 | 1.8 |
| No limit | 1,200 | 32,000 | 70 | 35,500 | 10,734 | 17,245 | 5.8 |
| **Limit** | 400 | 49,100 | 0 | 2,300 | 0 | 1,197 | 1.8 |
| **Limit** | 800 | 46,600 | 5 | 38,800 | 11 | 4,554 | 4.7 |
| **Limit** | 1,200 | 45,200 | 19 | 52,800 | 3,928 | 3,759 | 7.1 |

The cost is that the slowest server refuses requests earlier. We then doubled the lower bound, by calculation: a machine that loses CPU time to other tenants
must still admit its share of the design load.

## Not kept

| Attempt | Result |
|---|---|
| A gateway cancels a forward that it has abandoned, and the holder drops it | Within the noise above. With `counter` and 6,400 clients, 2,960 operations/s against 4,930. Holders already drop writes after 3 s. |
| A revoked holder waits 80 instead of 300 ms for the retry of an expired ticket | In virtual time, with 17 links a second cut for 400 ms each, the median p99 of six runs was 578 against 497 ms. |

## What remains

Beyond saturation a single key can still be unwritable for seconds. Traces of such writes show a saturated holder that some gateways take for stalled.
Each resolution then takes the lock away, and its new token invalidates the tickets of the queued writes. That costs those keys' latency, and little throughput.
