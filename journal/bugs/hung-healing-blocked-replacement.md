# A hung sweep or rebuild blocked the replacement of its disk

Status: current.

**Found by** an independent model-run check with FUSE and frozen filesystems (`hung-sweep-blocks-replacement`, `hung-rebuild-blocks-replacement`):
the new disk did not enter service without a restart.

**Cause.** Detaching a disk waited for its background tasks, one of which was in the hung system call. Moves and catch-up had the same wait.

**Fix.** `Store.WaitForUsers` abandons canceled tasks once the disk is offline and hung. The replica's voter is closed at once, and a task
that resumes cannot reset its successor's epochs. A hang during the opening of a replica is still awaited, because that raises the disk's incarnation afterwards.

**Failed attempt.** The first version let the supervisor reopen the same directory while an abandoned write was unfinished, which its test showed. `Close` now
reports those tasks as a hung call, so only another directory is opened.

**Test.** `TestDiskIsDetachedWhileItsHealingHangs`.

**Cost.** Abandoned tasks keep their threads and buffers until their calls return.
