# An idle disk did not notice that its drive was gone

Status: current.

**Found by** reading, after the [fix for exchanged mounts](mount-identity.md). It was shown only on a model of the page cache, not with a real drive.

**Cause.** A kernel may keep the filesystem of a dead or removed drive mounted. The health check read `identity`, on a hard disk only every 10 minutes, and
always through the page cache. So an idle disk of either medium could stay `online` until its next write, while `can-stop` counted it.

**Fix.** Every 10 s the check also reads one block of that file with `O_DIRECT`. An error has the file rewritten, which repairs a bad sector and takes a missing drive offline.

**Test.** `TestIdleStoreNoticesRemovedDriveBelowMountedFilesystem`.

**Cost.** One seek in 10 s, under 0.1% of a hard disk's time. Idle flash is still noticed only at the next commit or by a shutdown of its filesystem.
