# A running upload repaired nothing while two servers were down

Status: current.

**Found by** the independent model-run check `pins` (`replacements-beside-outage-fail-running-upload`).

**Cause.** [Its repair](replacements-failed-running-upload.md) used `Confirm`, which restores no shard unless the extent becomes durable by that.

**Fix.** It restores every missing shard.

**Test.** `TestRunningUploadSurvivesReplacementsBesideStoppedServers`. With an extent of 4 MiB it passed without the fix, because that has more spare shards.

**Cost.** None.
