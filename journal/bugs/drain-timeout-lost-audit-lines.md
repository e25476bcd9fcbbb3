# Requests that the drain timeout aborted had no audit line

Status: current.

**Found by** the independent model-run check `accounts` (`drain-timeout-loses-audit-lines`). In about 40% of such restarts a line was missing, and not counted as dropped.

**Cause.** Closing the HTTP server did not wait for its handlers, and the audit log was closed next.

**Fix.** It waits for them, for at most 2 s.

**Test.** `TestCloseWaitsForAbortedHandlers`.

**Cost.** A handler that hangs delays the end of the process by 2 s.
