# A peer with a lossy link was readmitted every few seconds

Status: current.

**Found by** the independent model-run check `scale` (`lossy-peer-is-readmitted`, `mtu-mismatch-peer-is-readmitted`). The p99 through other servers was 125 to 614 ms instead of 2 to 20 ms.

**Cause.** The detector forgot a peer's stalls after 3 s, and everything at a reconnection.

**Fix.** It scores late pongs with TCP retransmissions, and connections that end in silence, across the connections to one process. Repeated faults keep the peer stuttering until 30 s after the last.
That applies only while no other server of the group is faulty.

**Rejected, not built.** A backoff after any repeated stall would also exclude servers that are merely busy, and so delay purges on a loaded machine.

**Tests.** `TestLatePongsHoldAPeerDownOnlyWithRetransmissions` and `TestPeerWhoseConnectionsKeepHangingIsNotReadmitted`.

**Cost.** A repaired link is avoided for 30 s, and so is a server that pauses twice for over 5 s within 15 s.
