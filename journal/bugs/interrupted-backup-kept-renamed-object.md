# An interrupted backup left a deleted object in the backup for good

Status: current.

**Found by** the independent model-run check `pins` (`interrupted-backup-keeps-deleted-object`). Restores were correct, but no lifecycle rule could expire the content.

**Cause.** A key such as `a//b` is stored under its hash, and only a manifest leads back to it. If the run that copied it wrote none, no later run knew of it.

**Fix.** After its manifest, a backup deletes each such object that the manifest lacks. [A `p/q` that MinIO does not list](interrupted-backup-kept-unlisted-key.md) needed another fix.

**Test.** `TestBackupDeletesARenamedObjectThatNoManifestHas`.

**Cost.** One listing of those objects, and about 200 bytes of memory for each.
