# The way back to MinIO kept a deleted object

Status: current.

**Found by** the independent model-run check `pins` (`return-to-minio-keeps-deleted-unlisted-object`). The switch printed "All objects are equal.", and MinIO still served a `p/q` that was deleted in Skerry.

**Cause.** It finds what to delete in the destination's listing, and [MinIO omits](migration-omitted-unlisted-keys.md) `p/q` beside `p`. The inventory was required only for a source.

**Fix.** It is required if either store is MinIO.

**Test.** `TestSwitchToMinIODeletesAKeyThatItDoesNotList`. The other tests of the way back now pass an inventory, in one case an incomplete one.

**Cost.** The way back needs a shell on MinIO's servers too.
