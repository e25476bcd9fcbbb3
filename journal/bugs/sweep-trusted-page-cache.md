# The sweep did not repair an inline shard that the page cache held intact

Status: current.

**Found by** the independent model-run check `disks`: three sweeps each counted the same damaged shard, and the state was `healthy`.

**Cause.** The sweep reads the medium, but the repair verified the shard again through the page cache.

**Fix.** The repair reads as the sweep does. That of extent shards already did.

**Test.** `TestSweepRepairsInlineShardThatThePageCacheHoldsIntact`.

**Cost.** Each queued repair of a record reads its shards from the device.
