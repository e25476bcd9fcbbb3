# The write limit failed keys that did not cause the load

Status: reverted. The bug is open, and its scenario is expected to fail.

**Found by** the independent model-run check `shares` (`write-bound-set-fails-small-keys`). One key saturated a set of hard disks through five gateways. Two keys with 50 PUTs/s each on the sixth got 503 for 86 to 92% of them.

**Cause.** It was a regression of [the rules for write-bound sets](bug-sustained-writes.md). A gateway limits writes only while it serves several keys, so the heavy key kept the set write-bound, and the sixth gateway's limit stayed at its minimum.

**Attempt.** Those rules applied only while the limit protected somebody: one of the last 32 writes was its owner's latest, and waited for at most 60 ms. Otherwise the rules for slow sets lifted the limit.

The test with three keys showed a second cause. A soft semaphore divided its limit among the holders only. Two owners passed each released weight on to their own next request, and a third, whose weight exceeded a third of the limit, starved.
Waiting owners now count too. A first guess blamed the threshold of the wait, then 250 ms; lowering it hardly changed the refusals.

That second fix stays (`TestSoftLimitCountsAWaitingOwnerInTheShares`). With 40 keys, two noisy comparisons gave 2 and 18% less throughput.

**Why the attempt was undone.** The scenario passed, but the independent model-run check `throttles` showed that one wait of a small key lifted the limit for a flood through the same gateway
(`small-key-lifts-write-limit-for-flood`). That key's GETs took three times as long, and under a heavier flood up to 18% failed. Behind a load balancer, every flood is of that kind.

**Left to try.** A gateway cannot tell the two cases apart: in both it sees about 5 MB/s of one key, and the same latency. A fix needs each owner's rate across the gateways, for example in the disks' reports.
The expected failure is `TestWriteBoundSetRefusesNoWriteOfKeysThatDoNotCauseItsLoad`.
