# The ETA of a returning disk was wrong

Status: current.

**Found in** model-run benchmarks on 16 emulated hard disks, where it was up to 4.7 times too long.

| Cause | Fix |
|---|---|
| It counted the extent bytes that the disk had less than its peers, although the extents of an outage omit that disk | Extrapolate from the records copied so far, except in a rebuild or in a set without spare shards |
| It omitted the last pass over the records | Count that pass with its cost for the pacer |
| It used the lowest estimate of all peers' logs, which is 0 for a peer that has just begun to answer | Use the log that was read furthest |

**Failed attempt.** Subtracting a stored baseline from the difference was still too high if the large objects came last.

**Tests.** `TestProgressOfCatchUpsWithNarrowExtents` and `TestPeerThatAnswersLateDoesNotLowerTheEstimate`.

**Cost.** None measured.

**The last seconds.** That test later failed once in CI, with an ETA of 2.007 times the remaining 2 s. Six further runs had 1.93 to 1.95 there, against a limit of 2. The ETA added a whole
interval of the peers' polls, whose mean wait is half of that. With the mean, the same samples lie between 0.63 and 1.71 in all tests of the progress. The test is unchanged.
