# A lifecycle scanner without a quorum was not replaced

Status: current.

**Found by** the independent model-run check `connectors` (`partly-disconnected-scanner-is-not-replaced`).

**Cause.** The first responsive server of a set scans. If it reached only its successor, that one deferred to it, and all others deferred to the successor.

**Fix.** Fault reports already list each server's silent peers. A server that reaches a quorum now skips one whose report shows that it does not.

**Test.** `TestServerThatReachesOnlyItsSuccessorIsReplaced`.

**Cost.** None.
