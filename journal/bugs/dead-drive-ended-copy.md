# A dead drive ended `disk copy`

Status: current.

**Found by** the independent model-run check `tails` (`dead-drive-ends-copy`). When all reads of one drive began to fail, the command ended with "s2: corrupt input".

**Cause.** The copy reads files beside the disk's store, which never saw the errors. The disk stayed in service, so the command had no reason to continue without it.

**Fix.** The disk goes offline if a read of the copy fails and no index or log file is readable. After any other error of a listing or a read, the store probes its device, as it does after failed reads of its own.
The command's message for an aborted transfer now refers to the source's log.

**Failed attempt.** With the store's probe alone, 3 of 27 runs of the scenario failed: the one block that it reads was still readable, while the copy's own probe found nothing readable.

**Test.** `TestErrorOfACopyTakesOnlyADeadDriveOffline`.

**Cost.** One read for each error.
