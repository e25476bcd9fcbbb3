# SIGTERM did not end a server with a full filesystem

Status: current.

**Found by** the independent model-run check `disks`: after another program had filled one filesystem during uploads, the process stayed and served nothing.

**Cause.** A commit waits for space until `Store.Close`. The supervisor first detaches the disk, which waits for healing tasks, which waited for that commit.

**Fix.** `Store.PrepareClose` ends the waits for space before the disk is detached. The waiting writes fail, and none of them was acknowledged.

**Test.** `TestCloseEndsCommitThatWaitsForSpace`.
