# Sustained writes of one access key failed another's GETs

Status: superseded by [credits from the disks](../disk-credits.md).

**Found by** a model's [review of loosened tests](../loosened-tests.md). Beside 4,000 PUTs/s of 64 KiB by a second key on hard disks, the pipeline's p99 over 5 s was 0.5 to 0.96 s,
and 77 to 376 of about 1,800 GETs failed.

**Cause.** Since [the fix for slow sets](bug-write-limit.md), a write was late only above twice the latency that a gateway measures at its lowest limit.
That latency includes the queue of the other 47 gateways. It rose to 160 ms, the limits rose with it, and the longer commits took the disks from the reads.
A gateway cannot tell a slow set from one that the other gateways load.

**Fix.** A hard disk whose log grows by over 8 MiB/s reports itself as write-bound. While more disks of a set than its parity do, a write is late above 60 ms, and a long wait does not raise the limit.
A set that is slow for another reason commits few bytes, and keeps the rules for slow sets. In three runs no request failed, and the p99 was 108 to 130 ms for GETs and 202 to 222 ms for PUTs.

| Other attempt | Result, in one or two runs |
|---|---|
| After 32 writes of one owner, raise the limit gradually instead of lifting it | 54 and 224 GETs failed |
| The same, and no faster rise after a long wait | 106 GETs failed |
| The same as the first, and always late above 60 ms, as in 071869f | No failure, and a p99 of at most 330 ms in every second. It undoes most of the fix for slow sets. |
| A lowest limit of 64 instead of 256 KiB, with a burst of 4 s | No failure, and a p99 of 210 ms. The second key fell to 250 PUTs/s, below the 700 that the short test requires. |
| The existing report of busy disks as the signal | It came after 3 s, when the reads had a backlog, and 108 GETs failed |
| A mean commit time above 16 ms as the signal | No failure. Not kept, because a disk with a slow fsync would always report it. |
| The same, and a larger share of the disk for reads after a long commit | No clear gain over that. The disks charge commits and index reads to `system`, so they cannot prefer an owner. |
| A write-bound set stays shared beyond 32 writes of one owner | No clear gain, and one PUT every 10 s could throttle another key |

**Tests.** `TestWriteLimitStaysLowWhileTheSetIsWriteBound`, `TestSetIsWriteBoundOnlyDuringHeavyWrites`, and `TestSustainedWritesOfAnotherAccessKeyLeaveThePipelineFast`,
which takes a minute and 8 GB, and so needs `-load.sustained`.

**Cost.** A further list in the fault reports, from format version 4. A move or a compaction can also make a set write-bound. The limit still protects only keys that write to the set too.
