# A rebuild without space and a move waited for each other

Status: current.

**Found by** the independent model-run check `upgrades`. After commit 071869f had filled a set, a replacement of the same size stopped at 87% and never
voted. `cluster add` then moved nothing. A set whose smallest disk was full and then replaced did the same without an upgrade.

**Cause.** New data must leave the index reserve, which that release had used, so a blank disk holds less than its peers. Only a disk that was not blank could
store records without their shards in the reserve. A move waited for every rebuild of its source, and it cannot finish before all disks of the source vote.

**Fix.** A blank disk that is full also stores the remaining records without shards, and votes. A move does not wait for a lost disk of its source that reports
being full. The missing shards are repaired when a deletion or a move has freed space.

**Tests.** `TestGrowthFinishesWhileAReplacementLacksSpaceForShards`, `TestMoveDoesNotWaitForARebuildThatLacksSpace`, and the scenarios
`upgraded-full-set-cannot-rebuild` and `growth-waits-for-rebuild-without-space`.

**Cost.** Until space is freed, the last objects of such a set lack one shard, which commit 071869f would have stored. Letting the rebuild use the index reserve
was rejected without a trial: that space keeps deletions possible. A replacement that lacks space even for the records without shards does not vote, so the
first move waits for its drop, as the status says. It needs a larger disk, or the retirement of the set.

**Open.** Both remainders have tests that are expected to fail: `upgraded-full-set-replacement-lacks-shards` and `TestGrowthFinishesWhileAReplacementLacksSpaceForRecords`.
For the second we examined a drop by a disk that does not vote. Its confirmation takes the purge lock on all disks, which only a voting disk grants. Leaving that disk out would make it miss the purge
and discard its records, and would let a move end while the disk may hold moved keys. That changes the protocol, and was not built.
