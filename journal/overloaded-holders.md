# Moving keys away from overloaded and stalled servers

Status: current. [A starved server](starved-server.md) adds its clients and the measurements of its peers.

## Problem

On 48 four-core virtual machines at 40,000/s, the p99 of GET plus `If-Match` PUT was 170 to 450 ms, against 103 for `test/messagemodel`.
Without fsync it was still 238 ms. A goroutine waited only 0.1 ms to run. But three to five machines lost 15 to 50% of their CPU time to other
tenants. Their round trips were 12 to 30 ms against 5, far below the 70 ms at which a peer is slow. In the worst run, one of them
held a hot manifest and went in and out of that state.

## Method

One binary on the same 16 machines gave 65 ms and, two minutes later, 122 ms. Consecutive runs therefore cannot show a change of 10%.
A throwaway build switched between variants by the wall clock, each second, and the generators' per-second histograms were grouped by variant.
Cells are the mean of those seconds' p99, in ms. Compare only within a group.

## Options

| Variant | Seconds | GET | PUT of a new key | GET + `If-Match` PUT |
|---|--:|--:|--:|--:|
| Keys stay with their holder | 14 | 143 | 181 | 214 |
| **An overloaded server gives up its keys** (e2ae43a); switched every 3 s, the first second omitted | 14 | 81 | 89 | 132 |
| | | | | |
| With that | 12 | 68 | 83 | 125 |
| + its commits 30 ms apart | 12 | 67 | 85 | 124 |
| + writes to it wait up to 20 ms for a packet | 12 | 62 | 78 | 112 |
| + a second spare validator | 12 | 61 | 81 | 111 |
| | | | | |
| Validations avoid it | 12 | 61 | 78 | 108 |
| **+ writes to it wait for a packet** (both in 8ae7f3f) | 12 | 61 | 77 | 108 |
| + its commits 30 ms apart | 12 | 68 | 93 | 130 |

Four to seven of the 48 servers had given up their keys at a time, among them the four with the most stolen time. Deferred writes gained 10% in one
comparison and nothing in the other. A second spare validator gained 1 to 24% in three comparisons. We did not keep it, because it
adds a message to every read, also where the CPU is the limit.

The server itself decides. If each gateway judged by its own round trips, they would disagree and two holders would compete for a lock.

Costs: a cold small GET at the second choice reads four shards instead of one body, and a new key takes two rounds there. On one saturated
host, `pipeline` ran at 45,700/s with the rule and 42,700/s without, which is within the noise.

Not built: failing the readiness check while overloaded. The remaining tail is mostly the requests that enter through such a server. One with
half of its CPU time stolen was the gateway of 38% of all forwards above 55 ms. A load balancer that weighs by connections should avoid it,
but the benchmark's clients choose at random.

## Stalled holders

A write left a paused holder after 250 to 300 ms of silence, plus up to 50 ms of polling at the gateway and again at a relay.
It now leaves after 150 to 200 ms, and the failure detector wakes the waiting calls. Status and catch-up still use 250 ms.

Our first version made the silence count from the ping instead of from the tick before it. That also delayed the count of stalls,
and `TestLaggingPeers` no longer detected a server that stutters for 150 ms. Only the new state has that correction now.

A returning server's share used to grow at each gateway's own 50 ms tick, so a key had two holders for up to that long. It now follows the clock.

The failover test then failed in 5 of 30 runs, at 450 ms. A call within 25 ms of a pong carries no ping, so a quiet server probed only with its
next lease refresh. A tick now sends that ping if the call is still pending, and 240 runs passed.
