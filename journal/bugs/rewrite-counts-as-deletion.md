# Garbage collection made uploads of new keys late

Status: current.

**Found by** the independent model-run check `histories`. After an aborted multipart upload, a streamed PUT of the same key got 503 in 10 of 10 runs.

**Cause.** The collector rewrites an extent's object to fence its writers. For a key without a record that leaves a tombstone with the
current time, which a slow write took for a newer deletion. Recoveries and the takeover of a completion write the same tombstone.

**Fix.** Such a tombstone is marked, and a late write dates it as it would have dated the absence. I did not give it an old `ModTime`,
because the purge goes by that time and would discard its request list at once.

**Tests.** `TestRewriteOfAnAbsentKeyIsNoDeletion`, and `TestRewriteDoesNotHideADeletionThatAMoveLeftBehind` for the opposite error.

**Cost.** Format version 4, and up to 20 bytes in each such tombstone.
