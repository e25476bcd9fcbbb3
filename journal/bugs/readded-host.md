# A host that was added again could not be named

Status: current.

**Found by** the independent model-run check `operator`. `drain HOST` failed with "unknown server" after that host had been removed and added again.

**Cause.** The layout keeps the retired entry with its host, so the name had two matches.

**Fix.** A retired server loses its host name for lookups once a member has it.

**Test.** `TestHostThatWasAddedAgainSelectsItsNewServer` in `internal/api/admin`.

**Cost.** None.
