# An object that is deleted in a running move kept counting

Status: current. Partly open.

**Found by** a model's review of the manual. A bucket near its quota got a false 403 until the move reached the deleted keys.

**Cause.** The deletion is a tombstone in the destination. The source keeps the record, and subtracted only the totals that the mover had passed.

**Fix.** After a successful write in the destination, the gateway sends the key's name to the disks of the source. When one of them reports its usage, it subtracts its own record of each such key
that the cursor has not reached. It uses one cursor for both sums, so no record is subtracted twice. A lost message only leaves the record counted, as before.

| Alternative | Why not |
|---|---|
| Store the replaced size in the destination's record, and remove it when the cursor passes the key | It changes the record format, and needs an atomic step in two sets |
| Ignore the source's moving slots | A bucket could exceed its quota |
| Compare the moving slots of both sets when a write does not fit | It reads the whole index of the source, and the write may wait only 1.5 s |
| Find the set of the write in the gateway's newest layout, as in the first draft | A write that the source acknowledged just before the move would be subtracted |

**Test.** `TestObjectDeletedInARunningMoveDoesNotCount`. It now gives the reporting server a mover, which holds the names, and also overwrites a key and finishes the move.

**Cost.** Method 151, from format version 4. A lazy message to each disk of the source for every write of a moving key, and up to 8 MiB for each of those disks during a move.

**Open.** The names are only in memory, and bounded. `TestObjectDeletedInARunningMoveDoesNotCountAfterARestart` is expected to fail. Storing them would add a commit of the source to each such write,
and the source may be full.
