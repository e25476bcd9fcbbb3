# An interrupted backup left a deleted key that MinIO does not list

Status: current.

**Found by** the independent model-run check `closings` (`interrupted-backup-keeps-unlisted-object`). Restores were correct, but a deleted `p/q` stayed current in the backup.

**Cause.** Neither MinIO's listing nor a manifest had the key.

**Fix.** A run stores each new key with a slash in a checkpoint before it copies the object, and the next run's plan includes the checkpoints' keys.
The earlier checkpoints alone would not do: they follow the copy by up to a minute.

**Test.** `TestBackupDeletesAnUnlistedKeyOfAKilledRun`.

**Cost.** At most one more checkpoint for 10,000 keys, and the first copy waits for that many to be listed. A run fails if it cannot store such a checkpoint.
