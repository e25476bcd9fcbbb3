# Per-key locks or range locks

Status: current.

## Problem

A cold read wins a read lock from 9 disks. A majority lock on a range of slots, held in advance, would spare it that.

## What a range lock can save

Not a round trip. The holder's own disk may have missed a write, so the read still needs versions from 5 disks and shards
from 4, and the lock requests already travel in that round. A range lock removes only the 4 grants that carry nothing.

We first built only their message pattern, a cold read that asks 5 disks instead of 9
(a temporary patch, switched by an environment variable). `get-once` of 60,000
keys of 4 KiB after a restart, 16 x 4 on tmpfs, alternating, on a host at load average 90:

| Disks asked | Server CPU per read, µs | Reads/s |
|---|---|---|
| 9 | 853; 797; 841 | 9,633; 12,197; 9,861 |
| 5 | 732; 696; 724 | 10,003; 13,412; 9,117 |

## Choice for reads

Per-key locks. The gain is 14% of the CPU of a cold read, and little in `pipeline`, where most reads find a cached lock.
Against it stand a second kind of conflict in every lock table, and a failover that moves a whole range at once. We did
not measure that failover. With per-key locks it is the failure detector's 250 to 300 ms plus one lock round.

## Range locks for writes

A write without a cached lock took a lock round before its commit: on 48 machines, a median of 37 ms for a new key against 26 for
an overwrite. The lock round does two things, fencing and reading, and each design replaces them differently.

| Design | Result |
|---|---|
| No range lock. Disks accept a creation only if they have no record. | Unsafe, on paper. A creation that reaches one lagging disk has the highest token, an older lock keeps committing, and a recovery minutes later chooses the creation. |
| The same, with the creation ordered below all other versions | Unsafe, on paper. An acknowledged creation loses to a failed write under a lock that the tables have forgotten. |
| One token for the whole range | Not built. Forgotten key tokens fold into floors that fence it, each renewal fences the holder's own hot keys, and two cached copies of a key validate each other's writes. |
| **An interval of tokens, reserved for one process** | Built (4319872). Each write still has its own new token, so key locks, validation and recovery are unchanged. |

With an interval, a failover needs no revocation: the next holder skips 32,768 tokens, which resolving any write does anyway. Our
earlier worry, a failover that moves a whole range at once, does not arise.

For the request list we considered an empty list that starts at the write's token. It makes every later unanswered write of the key
unknown, unless tickets carry a proof of their age, and each such proof failed across a restart. Instead the holder guesses
the previous version from its own disk, and `2m + 1` disks check the guess while they sync. That is 9 index lookups instead of 5,
and 9 messages fewer. A wrong guess takes the existing path for an unknown outcome, so it needed no code in the holder.

Conditional writes and large objects still take the key's lock. Since the range lock exists anyway, a cold read now asks only
5 disks for its key's read lock, which is the pattern measured above.

Its own gain, in virtual time on 16 servers with round trips of 5 ms: a PUT of a new key takes 9.5 ms on average, and 14.5 with speculation
switched off by a temporary patch. In the same setting, a read sent to a holder that has just stalled takes 60 ms with its hedge, and 179 to 203 ms without.

Four rules each have a directed test in `internal/kv` that fails without it: the fence, the scope's token, the check of the base, and the merge
in recovery.

Wrong guess: that a process's own tokens need no fence because they increase. The independent check evicted a key that still had a queued
write. The key's new state took a lock, the evicted state then speculated above it and failed, and a later acknowledged write was lost.
An evicted state no longer speculates. The simulation has too few keys to evict one.

## net/http

In a `pipeline` profile at 35,000/s, net/http outside our handler took 10% of server CPU, including its socket reads.
That bounds the gain of another HTTP server, and the CPU target was met, so we did not build one. Socket writes between
servers took 11% and reads 7%; no other function exceeded 5% by itself.
