# `can-stop` approved a server about which it knew nothing

Status: current.

**Found by** the independent model-run check `moves`. After a growth, with no server reachable, `can-stop server5` exited with 0 while another server of its set
was down. Stopping it failed 9 to 12 of 20 PUTs. `drain` and `disk copy` use the same verdict.

**Cause.** The verdict was "safe" if no set objected. A status without an answer has no sets for added servers, and neither has that of an isolated server
that missed their addition or activation.

**Fix.** A server without a disk in a serving set is approved only if the layout says that it is retired, which is final, or if it is joining while every set has a quorum and no
server reports a later layout. The verdict names the others in `unknown_servers`. Refusing only when no server answers, the first idea, would have left the isolated server's answer wrong.

**Tests.** `TestCheckStopRefusesEveryServerWithoutStatus` and `TestCheckStopTrustsOnlyAConfirmedLayout` in `internal/api/admin`.

**Cost.** A joining server is refused while any set lacks quorum.
