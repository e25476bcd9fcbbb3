# A parity above a quarter of the set broke three promises

Status: current. New clusters cannot have such a parity. Existing ones keep the bug.

**Found by** the independent model-run check `ordering`. With 6 servers and parity 2, a failed write applied when two servers returned, 4 servers
did not restart the set, and DeleteBucket needed 5.

**Cause.** Quorum sizes. The promises allow `m` disks to be away while `m` others have been restored from old images, which they cannot know.

**Why there is no fix.** Take disks A to F, so that `W` = `Q` = 4. After a power failure, A to D start and E and F stay away.

1. A write was acknowledged by A, B, E and F. Then A and B were restored from images that precede it.
2. The write was never sent.

A to D have the same bytes in both. Availability with `m` disks down requires the old version in the second, and the first forbids it. This pair exists whenever
n ≤ 3m. For 3m < n < 4m it exists for a lock instead of a write, because 2m disks are then a majority. The set would issue a token below one that
E and F may hold with a version, and that version would later replace an acknowledged one. Larger lock quorums would avoid that case, but the requirements
prescribe majorities, and they would change the protocol for seven of the possible geometries only.

The return of a failed write alone could be prevented, if the remaining disks recorded a token below which they have everything that is committed. That is a new
mechanism for clusters that would still break the restart promise, so I did not build it.

**Fix.** `init` and `dev` refuse the parity. The configuration file still accepts it, since parity cannot change in an existing cluster.

**Tests.** `TestInitRefusals`. The simulation and the fault tests keep their high parities, and create those clusters without `init`. The three
`high-parity-` scenarios create theirs with 071869f, and remain expected failures.

**Cost.** The highest parity is 4 of 16, 2 of 8 to 11, and 1 below 8 servers.
