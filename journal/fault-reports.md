# Sharing what one server knows about a fault

Status: current.

## Problem

`TestLaggingPeers` passed on 8 servers and failed on 16, at the same total load. In each case every server had to find the fault from
its own requests, and had half as many of them. With 48 servers and 576 disks it has far fewer.

| Scenario, 16 servers | Failed runs | Worst p99, against normal | Cause |
|---|--:|---|---|
| A disk with 1 s of latency | 2 of 3 | LIST 10.5 against 0.8 ms | A server avoids a disk after it has lost two races to it. It read that disk once in 5 s. |
| Two links of one server cut | 1 of 3 | GET 5.3 against 1.4 ms | The second choice of holder could not reach the first either, and both took the lock in turn. |
| Pauses of 150 ms, twice a second | 3 of 7 | Overwrite 59 against 9 ms | Only a ping in the first 50 ms of a pause reveals it. Some servers needed over 10 s to count three. |

## Options

| Option | Result |
|---|---|
| Share lost races | Not built. On a hard disk a lost race is usually a short queue, and avoiding a disk costs 12 seeks per range. One false alarm would reach all servers. |
| A flag in each reply of the disk | Not built. A gateway outside the set would still pay for the reply that tells it. |
| The disk's own server reports calls of over 250 ms that persist for a second | Chosen. 4 of 4 runs pass. |
| A second choice that cannot reach the holder asks a third | Not built. It adds hops to every request for a paused server's keys. |
| Servers report their silent peers. After 2.5 s, one that has reported nothing is a relay. | Chosen. 4 of 4 runs pass. The wait keeps relays out of the failover from a paused server. |
| Ping at every tick after one stall | Kept, but 2 of 12 runs still failed: the first stall is found by chance too. |
| Also ping at every tick a peer that another server reports as stuttering | Chosen. 15 of 15 runs pass, and each server still judges for itself. |

A cluster without faults sends no report. With one server down, 48 servers send 4,400 a second, which share writes with the lease refreshes.

A failure of `paused_server` at 1.56 times, seen once, did not recur in 25 runs on 16 servers. [Small log segments](fault-generators.md) had produced the same ratio.
