# A partly disconnected holder delayed writes by 5 s

Status: current.

**Found by** the independent model-run check `ordering`. A server lost its links to 3 of 7 peers. It still answered the gateway, and its commits waited for their timeout.

**Cause.** A holder declined new locks without a quorum of responsive servers, but nothing ended a round that had started, or that used a cached lock.

**Fix.** Its commits and lock rounds fail once they depend on silent servers. The gateway resolves the write at another holder. Slow servers are not
silent, so saturated processors fail no round. A request that other holders have already failed still waits for the timeout.

**Test.** `TestHolderThatLosesItsWriteQuorumDelaysNoWriteForLong`.

**Cost.** One timer for each commit. If more than `m` servers pause together, the writes in flight need a resolution.
