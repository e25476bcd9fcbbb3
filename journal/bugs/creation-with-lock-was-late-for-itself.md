# A slow CreateBucket with object lock was too late for itself

Status: current.

**Found by** the race detector's step of CI on an overloaded machine: `TestObjectLockEndsWithItsBucket` got 503, and left a bucket without its lock.

**Cause.** The request creates the bucket, enables versioning, and then the lock. Each step checked that the request was not older than the bucket's record. After 4 s, its own previous step made it late.

**Fix.** The request that has created the bucket takes the further steps by compare-and-swap from its own revision. Only after a conflict does it check its age again.
The test is `TestSlowCreationWithLockIsTooLateOnlyForTheChangesOfOthers`.
