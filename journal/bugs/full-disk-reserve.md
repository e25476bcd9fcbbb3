# A full disk spent the space that deletions need

Status: current.

**Found by** the independent model-run check `disks`, on filesystems of 128 to 400 MiB.

**Symptoms.** A set that was filled with small objects refused every DELETE, and after a restart all its disks were `failed`. A single full disk
stayed full after every object was deleted. It also listed readable objects as unrepairable. A disk in a plain directory could not start on a
filesystem that another program had filled.

**Causes.**

- Nothing charged the index to the free space. A compaction of it exceeded the reserve, waited for space and kept its partial output. At a start, the same compaction took the disk offline.
- Every write that could use the reserve could use all of it: whole shards of a catch-up, records of large objects, and a repair queue of megabytes. Tombstones and compaction then had none.
- The garbage limit of a full disk, 2% of the log, exceeds the largest reserve from 200 GB on.
- The repair queue counted a lack of space as a failed repair, and only a mount point had a ballast.

**Fix.** [Disk format](../../docs/disk-format.md#reserve) has the rules. The index has its own reserve. Its compactions use only unused space, and fail
instead of waiting. Pebble's write stall is replaced by one that ends when compactions lack space, because it would stop the checkpoints that delete
segments. Each class of write leaves a part of the reserve to the classes that free space. The disks on one flash device share one estimate of its space.

**What failed.**

- Fixed thresholds cannot help a disk that an earlier release has filled, because it is below all of them. The lower classes therefore divide the space that the disk really has.
- Raising the index reserve only at each measurement let a burst of records with large metadata overshoot it by 8 of 9 MiB. Each row now raises it at once.
- On shared flash, one disk's measurement at first discarded the charges of the others, and the indexes took the whole reserve.
- With the lower garbage limit, the padding of compaction's own groups started the next round. On a full disk it no longer counts.
- An abandoned compaction of the index was at first repeated only with more space, although deletions had shrunk its output.
- With such records, log compaction alone loses space: each copy adds an index row that only a compaction of the index removes. On a disk without
  space for that, deletions stopped after 374 of 2,718 records. A rebuild of the index needs no space, and is the last resort for a short log.

**Tests.** `internal/storage/tablestore/full_test.go` fills a filesystem with a real limit, with four record sizes and with 12 disks on one flash device.
`TestEachClassLeavesSpaceForTheLaterOnes` checks the arithmetic up to 20 TB. `test/healing/full_test.go` covers catch-up.
Earlier tests only made a filesystem report little space, so the reserve was never consumed.

**Cost.** The index reserve: 0.01% of a 20 TB disk with 50 million records, and up to a third of a disk below 3 GiB that holds only tiny objects. A plain directory
takes 4 MiB more. A full disk regains the shards of missed small objects only when space returns, and its peers may have to compare indexes.

**Later fixes.** The independent model-run check `space` exhausted the reserve in two more ways: with [corrupt shards](corrupt-shards-on-full-disk.md), and with
[less space than one segment](reserve-below-one-segment.md). The rebuild of the index also counted as a failure of the disk, so a filled disk showed `disk_errors` after
the upgrade. It no longer counts (`TestRebuildThatFreesSpaceIsNoFailure`).
