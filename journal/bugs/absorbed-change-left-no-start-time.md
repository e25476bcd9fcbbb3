# A change that a slow upload absorbed left no start time

Status: current.

**Found by** the independent model-run check `freezes` (`absorbed-self-copy-leaves-no-start-time`). A slow upload ended during a self-copy of its key, and both got 200.
A PUT that had been sent 8 s before the copy then replaced the object.

**Cause.** A regression of [ordering a change before an overwrite](hot-key-metadata-changes.md). Such a change writes nothing, so the version kept the
[start time](start-time-of-a-write.md) of the slow upload. Tag changes had the same gap.

**Fix.** The change counts as applied only if the overwrite began after it, or took at most 1 s. Otherwise it tries again, and a later overwrite satisfies that.

**Test.** `TestSlowUploadHidesNoConcurrentChangeFromALateWrite`.

**Cost.** Another attempt for each slow upload that began before the change and ends during it.
