# Corrupt shards consumed the reserve of a full disk

Status: current.

**Found by** the independent model-run check `space` (`corrupt-shards-keep-disk-full`, `corrupt-shards-prevent-deletions`). After a sweep had found one flipped
bit in each of 16 segments, the free space of a full disk fell from 16 to 0.1 MiB. It stayed there after every object was deleted, and healing was stalled.

**Causes.**

- Compaction copied the intact entries of each damaged segment without a budget, and then kept the segment for the repair of its lost shard.
- That repair counted as new data, which a full disk refuses.
- One refused repair failed its whole batch, and the step of the sweep, which was repeated indefinitely. So did a page with a record that the disk had missed.
- A kept segment was tried again only after a delay of up to 6 hours, even if its lost shard had been deleted.

**Fix.** With little space, compaction reads a source first, and copies nothing from one with a lost shard. That covers damage that no sweep has found yet.
An entry that replaces a lost shard belongs to the compaction of its segment, and may use that part of the reserve, up to one segment's size at a time.
The last replacement or deletion makes the segment due at once. Any corrupt inline shard on such a disk marks its segment as damaged, so it is repaired in this way.
A repair that is still refused waits in the queue, and the sweep continues.

**Rejected.** Dropping the lost shards would free the segment without a repair, but a transient read fault on more than `parity` disks would then lose the objects.
Admitting every repair to the reserve would let an unreadable log consume it.

**Tests.** `TestFullDiskAcceptsRepairsOfItsCorruptShards`, `TestUnrepairedSegmentsDoNotConsumeTheReserve`, `TestSweepOfFullDiskRepairsCorruptShardsAndEnds`.

**Cost.** Within one reserve of full, compaction reads each segment twice. The garbage of a segment with an unrepairable shard returns only when that object is deleted.
