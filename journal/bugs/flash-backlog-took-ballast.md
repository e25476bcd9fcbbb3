# The segments on flash took the ballast of a full disk

Status: current.

**Found by** the independent model-run check `tails` (`flash-backlog-consumes-start-ballast`). Another program filled the hard disks twice. After a restart no disk voted, although the flash was empty.

**Cause.** Each log entry needed space on both devices, and the segments on flash counted against the disk. The last segment of the previous run was as large as the released ballast.
So the disk refused the state values that it needs to vote, and the move of that segment took the space of the catalog.

**Fix.** With flash, the classes from rewrites on may also use the part of the reserve that the disk lacks, because their entries are written to flash. A segment moves only if it leaves 1 MiB on the disk.
Checking those classes against the flash alone was rejected: the rewrites of one full disk could then fill the flash of all its neighbours.

**Test.** `TestExhaustedDiskKeepsItsLogOnFlashUntilSpaceReturns`.

**Cost.** Such a disk can keep up to one reserve more on flash, and needs that space before its flash can be removed. Each move makes one `statfs` call.

A [larger backlog](large-flash-backlog.md) needed a second fix.
