# The migration printed "All objects are equal." after losing objects

Status: current.

**Found by** the independent model-run check `procedures`. After the deletion of one key with a decomposed character, the switch deleted 100 unrelated objects from Skerry.
It also kept a version that had been undone in MinIO, missed tag changes, and in a second run deleted what applications had written since.

**Cause.** `mc mirror --remove` appears to merge listings in byte order while it compares normalized names. The final comparison skipped every key that had once been equal and had an old
modification time, without checking that it still existed or was the same version. Nothing recorded that a migration had ended.

**Fix.** `packaging/skerry-copy.py` runs the three steps. The verification records a fingerprint of each store's listing entry, with metadata and tags, and the switch skips only objects for which both are unchanged.
It deletes only after the source's `NoSuchKey`, and ends by listing both buckets again. A marker in the destination permits the switch, which removes it.
A marker for "finished", the first design, would have stayed among the users' objects, and its loss would have permitted the deletions again. A local file would not protect against another machine.
The independent model-run check `backups` found two faults in that script. The final listing ignored a key that only the destination had, which MinIO reveals after the deletion of its parent; the switch now fails for it.
Headers that Skerry normalizes (`aws-chunked`, empty values) failed every switch, and are now normalized for the comparison.

**Not fixable.** MinIO stores `/a` as `a`, so the original spelling no longer exists. [Keys that it does not list](migration-omitted-unlisted-keys.md) were a bug of their own.

**Tests.** `TestMigration*` and `TestSwitch*` in `test/clients`.

**Cost.** As for the [backup](backup-lost-objects.md). A destination that already has objects needs `--overwrite`.
