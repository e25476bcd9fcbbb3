# A self-copy that changes the checksum of a hot key starved

Status: current. The bug remains beside constant multipart uploads of the key.

**Found by** the independent model-run check `overwrites` (`checksum-change-of-hot-key-starves`). Beside 8 writers, such copies got 503.

**Cause.** They copy the data in a retry loop of their own, outside the one that [orders a change before the overwrite](hot-key-metadata-changes.md) that erases it.

**Fix.** They use that loop. The request's conditions are evaluated on the version that the attempt has copied. The rule applies only if the copy keeps the ETag,
because the overwrite may have had an `If-Match`. A copy of several parts does not keep it.

**Test.** `TestChecksumChangeOfAHotKeySucceeds`.

**Cost.** One more small read after a conflict.
