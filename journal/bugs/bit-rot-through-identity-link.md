# The simulation damaged the identity file through a hard link

Status: current.

**Found by** simulation seed 26 on an unmerged commit: the cluster stayed `degraded`, with one disk `failed` for a corrupt identity file. Nothing was lost.

**Cause.** An update of the identity first links the old file as `log/identity-*.tmp`. An injected error ended the update there, and the bit rot of `log/` then changed both copies
in the identity itself. That damage needs `skerry disk replace`, so the injector does not select the identity file, and the simulation's operator does not replace such a disk.

**Fix.** The injector skips those links. The server is unchanged: each open already erases them (`repairIdentity`).
