# A store kept using its path after another disk was mounted there

Status: current.

**Found by** the independent model-run check `swaps`. After `umount --lazy` and a prompt mount of another disk, a clone or an older image, the state stayed
`healthy`. Commits went to the unmounted disk and catalogs to the new one, so a restart lost acknowledged writes once more than `m` servers were affected.
With flash, an unmounted disk acknowledged writes for 1 s, and a removed hard disk stayed online for minutes.

**Cause.** All I/O is by path. The checks compared the identity file's time or content and a segment's size, all of which a clone shares.
With flash, the commit checked only that device. A filesystem that the kernel has shut down still answers `stat`.

**Fix.** `pinnedfs` records the device and inode numbers of the lock file and of the directory on flash, and compares them before each call that resolves a path.
The commit and the health check make such a call. The health check also opens a file on each device.

**Rejected.** `openat` on a descriptor of the directory would close the remaining microseconds between a check and its call, in which both an unmount and a mount would have to happen.
It needs another implementation of Pebble's filesystem, below the fault injection, and would still need the check.

**Tests.** `TestStoreDoesNotUseCloneAtItsPath`, `TestEmptiedDiskWithFlashAcknowledgesNoWrite`, `TestIdleStoreNoticesRemovedDrive`.

**Cost.** One or two cached `stat` calls for each open, rename or deletion. Reads and writes of open files need none.
A drive whose filesystem the kernel does not shut down needed a [further fix](idle-removed-drive.md).
