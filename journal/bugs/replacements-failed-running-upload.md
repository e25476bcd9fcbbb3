# Successive disk replacements failed a running upload

Status: current.

**Found by** the independent model-run check `transfers` (`healed-replacements-fail-running-upload`). A slow PUT got 503 after more than `m` disks had been replaced in turn, each under `healthy`.

**Cause.** No record references the finished extents of a running upload, so no rebuild restored their shards.

**Fix.** Once an upload has a finished extent, its gateway compares the set's incarnations each second. After a change it confirms those extents, which repairs missing shards, and repeats that until it succeeds.

**Test.** `TestRunningUploadSurvivesSuccessiveReplacements`. Its first version passed without the fix: the extent was still open at the first replacement, and was re-encoded with fewer data shards.

**Cost.** One goroutine for each upload of several extents, and no message unless a disk changes. `healthy` does not wait for this repair, which starts within about a second of the replacement's first vote.
