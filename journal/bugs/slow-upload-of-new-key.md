# Slow uploads of new keys were refused as late

Status: current.

**Found by** the independent model-run checks `clients` and `moves`. A PUT whose body paused repeatedly got 503 although nobody had ever written its key.

**Cause.** Pauses count as delay, because the client may have left. A key without a record may have been deleted until `tombstone_age` ago, or until the end of
a move, and one read at the end cannot exclude that.

**Fix.** The gateway collects the evidence while it exists. It reads the key before any tombstone can be purged, and when a move starts, after which deletions stay in the destination.
A gap between those reads, such as a move that ends before the gateway hears of it, still gives the refusal.

**Rejected.** Importing recent tombstones in a move would change the move protocol, and not help against purges.

**What remains.** If another client really wrote the key during the pauses, the server [cannot tell](late-writes-without-evidence.md) a slow producer from an abandoned
request, and refuses. A client with a wrong clock whose retries are over 3 s apart likewise looks like one that times out.

[Small bodies](small-upload-across-a-move.md) needed a second fix.

**Tests.** `TestPausedUploadIsLateAfterAPurgeOnlyIfItsKeyWasDeleted` and `TestPausedUploadIsLateAfterAMoveOnlyIfItsKeyWasDeleted`.

**Cost.** A timer for each PUT and part. One that takes over 1 s costs a lock and a small read, and another every 20 minutes and at each new layout.
