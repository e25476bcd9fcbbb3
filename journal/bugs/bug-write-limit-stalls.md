# Stalls of a slow set made a second key fail the first key's writes

Status: superseded by [credits from the disks](../disk-credits.md).

**Found by** a model that repeated the scenario `steady-second-key-fails-writes` on a loaded machine. In four of seven runs, with and without the [report of write-bound disks](bug-sustained-writes.md), 46 to 165 of 2,000 PUTs got 503.

**Cause.** A stall makes every write in flight late, which takes the [write limit](bug-write-limit.md) to its minimum. Only timely writes raised it again, so a further stall left the queue standing until it refused writes.

**Fix.** Unless the set is write-bound, a write that has waited 250 ms raises the limit even if it is late, and one that has waited 500 ms lifts it.
The first rule alone passed a test with stalls, but failed the scenario in three of three runs under load: at a latency of 500 ms, doubling took over 2 s to drain the queue. With both, three of three passed.

**Test.** `TestSecondKeyFailsNoWriteAfterStallsOfASlowSet`. With a stall of 300 ms in every second, 736 to 1,061 of 2,100 writes were refused before.

**Cost.** On SSDs, and before format version 4, no set is write-bound, so the limit protects another key only from short bursts. The short burst of `test/load` has a p99 of 190 to 270 ms, as before.
