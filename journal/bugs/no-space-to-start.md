# A disk that an earlier release had filled could not start

Status: current.

**Found by** one failure of the scenario `filled-by-previous-release`, which left the set unavailable. Its log was not kept.

**Cause.** Commit 071869f did not charge the index to the free space, so its last checkpoint took the reserve and the ballast. Usually that left the partial output of a compaction or flush, which a start
deletes. But if the checkpoint just fitted, the log took the rest, and the start had no block for Pebble's new manifest. The disks of a set fill alike, so all four failed.

**How we knew.** The scenario passed 12 of 12 times on a busy machine, where the fill is slow and the checkpoints are small. We therefore built 071869f with a checkpoint after each 9,800 keys instead of every 10 s,
as a fast fill has. Two of four fills then ended in that state, and commit 8726206 left the set unavailable on the one that it was given. This is probably the original failure.
Our first guess was that the rows of the replay exceed the free space. That state exists too, but the compression of the index resolves it for the scenario's data.

**Fix.** A start that fails for lack of space without a ballast deletes the tables of the index, after it has created the empty marker of a damaged index. The next start rebuilds the index,
without obsolete rows and archived changes. Like the [other rebuild for space](full-disk-reserve.md), this needs a short and intact log.

The same runs showed that `skerry upgrade migrate` could not replace the identity file of such a disk. It now overwrites the two copies in turn.

**Test.** `TestDiskWithoutSpaceToStartRebuildsItsIndex`. With the fix, the changed scenario passed 6 of 6 times, and in three of them all four disks had no free block.

**Open.** If even the rebuilt index does not fit beside the log, the disk stays offline until its filesystem has more space. Nothing is lost.
