# Hung flash blocked its own replacement

Status: current.

**Found by** an independent model-run check with a frozen filesystem (`hung-flash-blocks-its-replacement`): with new flash mounted, `disk replace` failed
until the server restarted.

**Cause.** A store holds the lock of its hard disk until all its calls have returned, also those for flash.

**Fix.** The supervisor remembers which flash a call hangs on. Once another directory is at the flash's path, it fences the old store off the hard disk, and
releases that lock. The fence closes only while no call for the hard disk is running, and refuses all later ones, also on open files. Mounting the hung flash again blocks the disk again.

**Tests.** `TestHungFlashIsReplacedWithoutRestart`, `TestFenceWaitsForCallsToTheDiskAndRefusesLaterOnes`.

**Cost.** On a server with flash, each call for a hard disk takes a read lock.
