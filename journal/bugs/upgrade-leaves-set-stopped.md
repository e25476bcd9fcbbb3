# The upgrade did not restart a set that a destroyed sector had stopped

Status: current. One of two causes is open.

**Found by** reading, after the [fix for destroyed sectors](destroyed-sector-in-last-group.md), and shown with release 071869f (`upgrade-leaves-set-stopped`).
That release stopped a set after a power loss, and the set still answered 503 after the upgrade.

**Cause.** The fix decides during the first start after the power loss, and the earlier release has already made that start. It has either indexed the interrupted
entry, so that the disks report a version that none can decode, or deleted the purge epoch of most disks. In the first case the other disks did not vote without a version that may be committed.

**Fix of the first case.** When all disks are present and too few can read their shards, a disk that does not vote yet stores the unmarked record without a shard, and votes.
It thus never denies a version that it may have acknowledged. Waiting could not have produced the proof that the version is uncommitted, because that needs the votes of these same disks.

**Tests.** `TestUndecidableVersionMakesOnlyItsKeyUnavailable`, `TestCorruptVersionIsNotCopiedWhileADiskIsAbsent`.

**Cost.** That one key gets 503 until it is overwritten, as it does when all disks hold the corrupt version.
A replacement still does not vote before then. Our first version let it, which `TestRebuildContinuesPastUndecidedKey` forbids.
So did a second, for a version that a write quorum stores. The independent model-run check `recoveries` showed both that and the 503 of the key's listings, which are
the expected failures `undecodable-version-stops-rebuild` and `undecodable-version-fails-listings`. A listing could use such a version's metadata; that was not tried.

**Open** (`upgrade-leaves-set-without-purge-epoch-stopped`). A set whose disks have lost their purge epoch stays stopped. Restore its objects from a backup. The acknowledged shards are still on its disks.

| Rejected option | Obstacle |
|---|---|
| Drop an unmarked record with a corrupt shard in the last group of an earlier run | The catalog does not say which runs ended in a crash, and the disk may have voted with that record since |
| Count a disk with a corrupt shard as one that lacks the version | It restores the key too. But one rolled-back disk and transient read errors on others would then undo an acknowledged write |
| Let disks without a purge epoch keep their records | Nothing on them tells this case from a lost removal, whose key would reappear |
| Let them keep only the keys that the remaining disks have | That needs more than `m` disks with their epoch, and one rollback among those would delete an acknowledged object |
