# A rebuild omits the extents that only a download still reads

Status: current. The bug is open, and no fix was built.

**Found by** the independent model-run check `histories` (`healed-replacement-cuts-download-of-overwritten-object`). With parity 1, a download outlasted an overwrite and a whole rebuild.
It ended early when `can-stop` approved the stop of another server. Its bytes were correct.

**Cause.** A pin only keeps the collector away. A rebuild restores the extents that a record references, so the others lose a shard with each replacement, also under `healthy`.

**Considered.** The gateway could confirm and repair them, as [for an upload](replacements-failed-running-upload.md). It does not know whether its version is still current, so each long
download would do that at each restart of a server. Those repairs are not paced, and would repeat the rebuild's. Reading the record first would limit them to replaced versions, and is left to try.

**Test.** That scenario is expected to fail.
