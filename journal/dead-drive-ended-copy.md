# A dead drive ended `disk copy`

Status: current.

**Found by** the independent model-run check `tails` (`dead-drive-ends-copy`). When all reads of one drive began to fail, the command ended with "s2: corrupt input".

**Cause.** The copy reads files beside the disk's store, which never saw the errors. The disk stayed in service, so the command had no reason to continue without it.

**Fix.** After an error of a listing or a read, the store probes its device, as it does after failed reads of its own, and goes offline if that fails. The command's message for an aborted transfer now refers to the source's log.

**Test.** `TestErrorOfACopyTakesOnlyADeadDriveOffline`.

**Cost.** One read for each error.
