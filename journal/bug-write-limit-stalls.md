# Stalls of a slow set made a second key fail the first key's writes

Status: current.

**Found by** a model that repeated the scenario `steady-second-key-fails-writes` on a loaded machine. In four of seven runs, with and without the [report of write-bound disks](bug-sustained-writes.md), 46 to 165 of 2,000 PUTs got 503.

**Cause.** A stall makes every write in flight late, which takes the [write limit](bug-write-limit.md) to its minimum. Only timely writes raised it again, so a further stall left the queue standing until it refused writes.

**Fix.** A write that has waited 250 ms raises the limit even if it is late, unless the set is write-bound. Lifting the limit after a wait of 500 ms also passed the test. It was not kept, because it releases the whole queue at once.

**Test.** `TestSecondKeyFailsNoWriteAfterStallsOfASlowSet`. With a stall of 300 ms in every second, 736 to 1,061 of 2,100 writes were refused before.

**Cost.** On SSDs, and before format version 4, no set is write-bound, so the limit protects another key only from short bursts. The bursts of `test/load` have the same p99 as before.
