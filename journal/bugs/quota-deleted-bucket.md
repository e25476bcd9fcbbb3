# The uploads of a deleted bucket used its quota

Status: current.

**Found by** the independent model-run check `clients` (`deleted-bucket-uses-quota`). An empty bucket got `QuotaExceeded` for up to 10 minutes.

**Cause.** Usage counts parts by the bucket's name. Only the expiry pass deleted the parts of a deleted bucket, of an upload that a lifecycle rule aborted, or of a gateway that crashed in its cleanup.

**Fix.** DeleteBucket starts that cleanup for its bucket. So does the coordinator before it refuses a write, which covers the other two cases and a crash.

**Test.** `TestPartsOfADeletedBucketUseNoQuota`.

**Cost.** Up to 100 ms in DeleteBucket, and a scan of a full bucket's uploads every 30 s. Writes can still be refused while thousands of parts are being deleted.
