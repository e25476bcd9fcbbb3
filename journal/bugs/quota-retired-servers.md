# A retired server granted writes beyond a new quota

Status: current.

**Found by** the independent model-run check `moves` (`quota-with-retired-servers`). Buckets reached 488% of their quota.

**Cause.** A retired server could be the coordinator, but `bucket quota` did not tell it, and it granted everything for an unknown bucket.

**Fix.** Retired servers rank last as coordinators, since a restarted member does not connect to them. `bucket quota` tells them too, because they still admit writes.

**Test.** `TestRetiredServersNeitherCoordinateNorMissAQuota`.

**Cost.** None.
