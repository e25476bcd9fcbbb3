# A disk that was filled gradually beside a backlog on flash refused deletions

Status: current.

**Found by** the independent model-run check `stalls` (`gradual-fill-beside-flash-backlog-refuses-deletions`).

**Cause.** [The fix for a large backlog](large-flash-backlog.md) excused only the first deficit that it measured. What the other program took afterwards counted against deletions.

**Fix.** The excused amount also grows by each drop of the filesystem's free space, up to the deficit. The disk's own writes go to flash, and cause no such drop.

**Test.** The case "in two steps" of `TestExhaustedDiskWithABacklogAboveItsReserveAcceptsBoundedWrites`.

**Cost.** A program that repeatedly frees and takes a little space extends the disk's share of the flash by that amount each time, within the flash's own reserve classes.
