# `can-stop` ignored a cut link between two other servers

Status: current.

**Found by** the independent model-run check `operator`. With 4 servers and no link between two of them, it approved a third. All large PUTs through those two then failed.

**Cause.** The status shows only whom the answering server reaches.

**Fix.** `can-stop`, `drain` and `disk copy` also fetch every server's connections, and evaluate the stop from each view. They wait 5 s for a missing connection,
because a server that has just restarted can be healthy before all its peers have dialed it. A slow peer counts as connected. `CAN LOSE` in `status` still ignores links.
The first fix missed a cut link that ends at the answering server, whose peer then reports nothing, as the independent model-run check `backups` showed. That peer's view is now derived from the other ends of its links.

**Tests.** `TestCheckStopConsiders*` in `internal/api/admin`.

**Cost.** One more admin request for each approval.
