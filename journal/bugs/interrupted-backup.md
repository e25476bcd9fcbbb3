# An interrupted backup started again

Status: current.

**Found by** the independent model-run check `backups` (`interrupted-backup-starts-again`). A backup that takes longer than the time between two interruptions never ended.

**Cause.** Only the manifest, which is written at the end, recorded which version of the source each copy has.

**Fix.** A thread stores the records of the finished copies as checkpoints in the backup, at intervals that grow from 0.5 s to one minute. The next run loads them into a temporary SQLite table.
It uses a record under the same conditions as one of the manifest: the source's fingerprint and the backup's version are still current. It deletes the checkpoints after its manifest.

**Rejected.** A partial manifest would be restored as if it were complete. A fingerprint in the metadata of each copy would change that metadata. A handler for SIGTERM would not cover a crash.
Records in key order would wait behind the transfer of one large object.

**Test.** `TestKilledBackupContinuesFromItsCheckpoint`.

**Cost.** Up to one small version and delete marker per minute in the backup. An object that was in transit is copied from its start.
