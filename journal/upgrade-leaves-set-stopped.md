# The upgrade does not restart a set that a destroyed sector has stopped

Status: current. Open.

**Found by** reading, after the [fix for destroyed sectors](destroyed-sector-in-last-group.md), and shown with release 071869f (`upgrade-leaves-set-stopped`).
That release stopped a set after a power loss, and the set still answered 503 after the upgrade.

**Cause.** The fix decides during the first start after the power loss, and the earlier release has already made that start. It has either indexed the interrupted
entry, so that the disks report a version that none can decode, or deleted the purge epoch of most disks.

**Considered, and not built.**

| Option | Obstacle |
|---|---|
| Drop an unmarked record with a corrupt shard in the last group of an earlier run | The catalog does not say which runs ended in a crash, and the disk may have voted with that record since. It would also need a loss report from a running disk. This is the likeliest fix |
| Let disks without a purge epoch keep their records | Nothing on them tells this case from a lost removal, whose key would reappear |

**Recovery.** Restore the set's objects from a backup. The acknowledged shards are still on its disks.
