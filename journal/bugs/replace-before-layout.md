# `disk replace` failed just after an added server's start

Status: current.

**Found by** the independent model-run check `procedures`. In 3 of 6 runs, the command for an added server with only empty disks failed with "layout epoch 1 has no server5".
A test of the manual had hidden this by repeating the command.

**Cause.** Such a server starts with the layout of `cluster.yaml`, and accepts calls before it has fetched the one that adds it.

**Fix.** The replacement waits for that layout. The caller has it, so it exists. This has no cost.

**Test.** `TestReplaceDiskRightAfterAnAddedServerStarts` in `internal/api/admin`. The test of the manual no longer repeats the command.
