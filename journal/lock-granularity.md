# Per-key locks or range locks

## Problem

A cold read wins a read lock from 9 disks. A majority lock on a range of slots, held in advance, would spare it that.

## What a range lock can save

Not a round trip. The holder's own disk may have missed a write, so the read still needs versions from 5 disks and shards
from 4, and the lock requests already travel in that round. A range lock removes only the 4 grants that carry nothing.

We did not build range locks. We built their message pattern, a cold read that asks 5 disks instead of 9
(a temporary patch, switched by an environment variable). `get-once` of 60,000
keys of 4 KiB after a restart, 16 x 4 on tmpfs, alternating, on a host at load average 90:

| Disks asked | Server CPU per read, µs | Reads/s |
|---|---|---|
| 9 | 853; 797; 841 | 9,633; 12,197; 9,861 |
| 5 | 732; 696; 724 | 10,003; 13,412; 9,117 |

## Choice

Per-key locks. The gain is 14% of the CPU of a cold read, and little in `pipeline`, where most reads find a cached lock.
Against it stand a second kind of conflict in every lock table, and a failover that moves a whole range at once. We did
not measure that failover. With per-key locks it is the failure detector's 250 to 300 ms plus one lock round.

## net/http

In a `pipeline` profile at 35,000/s, net/http outside our handler took 10% of server CPU, including its socket reads.
That bounds the gain of another HTTP server, and the CPU target was met, so we did not build one. Socket writes between
servers took 11% and reads 7%; no other function exceeded 5% by itself.
