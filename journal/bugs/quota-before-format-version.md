# A restart suspended the quotas of a cluster that began at format version 1

Status: current.

**Found by** the independent model-run check `accounts` (`restart-suspends-quota-of-upgraded-cluster`). For 5 s, the restarted server accepted any write into a full bucket.

**Cause.** A server starts at its cluster's initial format version, which has no quotas. Its first measurement ran before a disk had raised the version, and counted as complete.

**Fix.** No measurement starts below format version 2.

**Test.** `TestQuotaHoldsAtTheStartOfAServerWhoseClusterBeganWithoutQuotas`.

**Cost.** A cluster at version 1 checks its version ten times a second.
