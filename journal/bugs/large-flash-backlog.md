# A large backlog on flash kept an exhausted disk from voting

Status: current.

**Found by** the independent model-run check `recoveries` (`large-flash-backlog-stops-exhausted-set`). Another program filled the hard disks just after a burst of writes.
After a restart no disk voted, and every request got 503.

**Cause.** The whole backlog counted against the disk. [The first fix](flash-backlog-took-ballast.md) added at most a share of one reserve, so a backlog above 60% of the reserve left no space for the state values.

**Fix.** When a measurement finds a deficit that the disk's own accounting did not predict, as at a start, the classes from rewrites on do not count that deficit. A [gradual fill](gradual-fill-beside-flash-backlog.md) needed a further fix.
Ignoring every deficit was rejected: the disk's own rewrites would then extend their limit, and could fill the flash of its neighbours.

**Test.** `TestExhaustedDiskWithABacklogAboveItsReserveAcceptsBoundedWrites`.

**Cost.** Each restart of such a disk permits up to one more reserve on flash, within the flash's own reserve classes.
