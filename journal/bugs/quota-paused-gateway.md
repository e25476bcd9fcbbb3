# A paused gateway's uploads did not count toward a quota

Status: current.

**Found by** the independent model-run check `clients` (`paused-gateway-exceeds-quota`). After a pause of 0.5 s, a bucket held 180% of its quota.

**Cause.** A measurement counts a gateway that does not answer as idle, and drops its reservations. The upload then committed without a further check.

**Fix.** If its gateway has paused or lost a peer since the reservation, an upload asks the coordinator again before its commit, with a size of 0. That waits for a new measurement,
which also asks silent servers for 50 ms, because a resumed gateway still counts as silent. A coordinator measures again after such an interruption too.

**Rejected, not built.** Keeping a silent gateway's last report does not survive a change of the coordinator. Confirming every upload would add a measurement to each.

A pause between that check and the commit is still not covered.

**Test.** `TestUploadOfPausedGatewayFailsOnlyIfItsSpaceIsTaken`.

**Cost.** At least 0.1 s for each reserved upload that runs during a fault. An upload can get 403 after its last byte.
