# A write gets 503 instead of 507 just as the disks fill

Status: reverted. The bug is open.

**Found by** the independent model-run check `moves`.

**Cause.** A write that full disks have refused is on the other disks, where a recovery may choose it. Its outcome is unknown, and 507 promises that it never applies.

**Attempt.** I resolved such a write like any other. A majority that includes at most `m` of the full disks then chooses the version, and rewrites it into their reserves.
`TestStateIsUnavailableOnceFullDisksFailWrites` showed such a PUT succeed in a full set. New data in the reserve is worse than the wrong status, so I undid that.

**Left to try.** The holder could commit the previous version again under the same token, if no later commit is in flight.

**Test.** The expected failure `TestWriteThatFullDisksRefuseHasAKnownOutcome`.
