# An interrupted finalization failed running uploads

Status: current.

**Found by** the independent model-run check `upgrades` (`interrupted-finalization-fails-uploads`). A server was killed after the first step of `upgrade finalize`. When it returned, 4 to 8 of 60 large PUTs through other servers got 503.

**Cause.** A server that learned any format version from a handshake closed its other connections, so that no peer got a message before it knew that version. A running upload does not wait for the reconnection.
That order is needed only in one case: a peer must have a disk version before this server's gate permits its encodings.

**Fix.** The server announces the versions within each connection (method 138), and remembers the reply. It closes a connection only if the call fails, or if its gate is about to reach a disk version
that it learned outside a step of finalizing and that the peer has not confirmed. After a crash in the first step the gate does not rise, and after one in the second, every server already has the disk version.

**Rejected.** Renewing handshakes only when the cluster's version rises would let a peer that has lost its disks store new encodings on disks that still permit a rollback. Deferring the renewal until the gate rises, without an
announcement, would fail the uploads during the second `finalize` instead. An earlier attempt stopped at the assumption that an announcement needs an order across the transport's classes; the reply makes that unnecessary.

**Tests.** `TestReturnOfAServerThatCrashedWhileFinalizingClosesNoOtherConnection`, `TestConnectionIsClosedOnlyIfItsPeerHasNotConfirmedARequiredVersion`, `TestPeersMustKnowARevealedDiskVersionBeforeTheGateReachesIt`.

**Cost.** One more peer method. An earlier release refuses it, and its connection is then renewed as before.
