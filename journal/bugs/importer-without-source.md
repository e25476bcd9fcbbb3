# During a move, a partly disconnected server delayed requests by 5 s

Status: current.

**Found by** the independent model-run check `histories` (`importer-without-links-to-source-delays-requests`).

**Cause.** [The fix for such holders](partly-disconnected-holder.md) covered only the key's own set. An importer also needs the source, whose rounds waited for their timeout.

**Fix.** It declines a moving key unless it reaches the source's write quorum, and both rounds fail once they depend on silent servers.

**Test.** `TestImporterThatDoesNotReachTheSourceDelaysNoWriteForLong`.

**Cost.** While a source has no quorum, a request for a moving key tries several holders.
