# The way back to MinIO accepted an empty or stale inventory

Status: current.

**Found by** a model's reading of the script. With `p` in both stores, `p/q` copied and then deleted in Skerry, and an inventory that was empty or older than that copy,
the switch printed "All objects are equal." and MinIO kept `p/q`.

**Cause.** Only verified keys had to be in the inventory, so that a failed switch could be repeated with the same files. Without `verify`, nothing was checked.

**Fix.** Every key that MinIO lists must be in the inventory. That alone misses an inventory that lacks only unlisted keys, so the migration now has a [token](migration-marker-returned.md) with a random key,
which the inventory must have too. `copy` deletes it at its start and writes a new one at its end, and `switch` replaces it before it adds its first key.

**Test.** `TestSwitchToMinIORequiresACurrentInventory`. Two earlier tests reused an inventory after a failed switch or wrote one without the token, and now run the manual's step.

**Cost.** A failed switch that has added keys needs a new inventory. The token is in one erasure set: an operator who renews only that set's file is caught only if another file lacks a listed key.
