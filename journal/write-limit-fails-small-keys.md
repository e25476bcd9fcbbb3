# The write limit failed keys that did not cause the load

Status: current. Fixed in part.

**Found by** the independent model-run check `shares` (`write-bound-set-fails-small-keys`). One key saturated a set of hard disks through five gateways. Two keys with 50 PUTs/s each on the sixth got 503 for 86 to 92% of them.

**Cause.** It was a regression of [the rules for write-bound sets](bug-sustained-writes.md). A gateway limits writes only while it serves several keys, so the heavy key kept the set write-bound, and the sixth gateway's limit stayed at its minimum.

**Fix.** Those rules apply only while the limit protects somebody: one of the last 32 writes was its owner's latest, and waited for at most 60 ms. Otherwise the rules for slow sets lift the limit.

The test with three keys showed a second cause. A soft semaphore divided its limit among the holders only. Two owners passed each released weight on to their own next request, and a third, whose weight exceeded a third of the limit, starved.
Waiting owners now count too. A first guess blamed the threshold of the wait, then 250 ms; lowering it hardly changed the refusals.

**Tests.** `TestWriteBoundSetRefusesNoWriteWhileAllKeysWait` (486 to 902 refusals of 700 to 1,000 writes before), `TestSoftLimitCountsAWaitingOwnerInTheShares`, and the scenario.

**Cost.** Several keys that all flood one gateway are no longer held at the lowest limit, just as one key alone is not.

**Still open.** If one of the gateway's keys writes so rarely that it never waits, a busier one is still throttled (`TestWriteBoundSetRefusesNoWriteBesideAKeyThatDoesNotWait`).
A gateway cannot tell this from a flood through all gateways: in both cases it sees about 5 MB/s of one key, and the same latency. A fix needs each owner's rate across the gateways, for example in the disks' reports. It was not built.
