# Failed rewrites accumulated in a set without a write quorum

Status: current.

**Found by** the independent model-run check `histories`. With 3 of 8 disks missing, clients that sent 7 MB/s saturated the links, and memory grew.

**Cause.** A lock majority suffices for a recovery, but its rewrite needs a write quorum. Each retry left another unmarked version, and each recovery read the shards of all.

**Fix.** If the two newest versions are unmarked, the holder first asks all disks for an empty read, and recovers only if `W` answer.

**Failed attempts.** Requiring `W` grants would have waited for a paused server, and disks that do not vote yet accept writes but grant nothing.
With the check after the recovery, the versions stopped growing but the traffic was still 237 MB/s. It is 18 MB/s now, and 17 without a lock majority.

**Test.** `TestSetWithoutWriteQuorumAccumulatesNoVersions`: 3 versions instead of 178.

**Cost.** One more round trip in such a recovery. Without a write quorum, a read also fails if both versions' marks reached only other disks than those that it asks.
