# Restarts cut the download of a paused gateway

Status: current.

**Found by** a model's review of this journal, and shown by an independent model-run check (`restarts-cut-download-of-paused-gateway`).

**Cause.** Pins are in memory, and only their holder restored them on a restarted lock server. A rolling restart during its pause removed them all.

**Fix.** A lock server passes its retained pins, with their remaining time, to a peer that has restarted.

**Rejected, not built.** Refusing write pins after a start until every server has connected would delay all garbage collection by 15 minutes beside one stopped server.

**Test.** `TestReadPinOfPausedHolderSurvivesARollingRestart`.

**Cost.** Method 5, which earlier releases ignore. A simultaneous restart of all other servers still loses the pins.
