# A deleted small object stays in the log

Status: current. Open.

**Found by** a model's review of the documented limits (`deleted-small-object-stays-on-disk`). No request can read it, and the manual promises no time limit.

**Cause.** A segment is compacted for its amount of garbage, not for the age of that garbage.

**Rejected by reasoning.** Overwriting the entry in place writes one offset of an encrypted file twice, and can destroy its
neighbours in the sector at a power loss. A fixed deadline for compaction rewrites a segment of 256 MiB for one entry, and so the whole log in each period under scattered deletions.

**Built, and not kept.** A cyclic pass examined one segment every 30 s at most, and 256 KiB a second on average. It compacted a segment that held a shard to which the index no longer referred,
and remembered the clean ones in memory. It needed about 70 lines and no format change, and passed the scenario in its one run. But:

- Its compactions add checkpoints to a hard disk with few writes, which failed `TestRotatingDiskPostponesOnlySmallCheckpoints`.
- Under scattered deletions or overwrites each disk rewrites up to 22 GB a day, and each restart reads the log again.
- One cycle over a log of 1 TB takes 44 days, so it gives no useful bound on a large disk.

It changes the background I/O of every disk, and we had no time to run all fault and load tests with it. Recording in the index which segments hold deleted shards would avoid the reads.
