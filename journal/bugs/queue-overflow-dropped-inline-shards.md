# A full repair queue dropped the reports of corrupt inline shards

Status: current.

**Found by** the independent model-run check `disks`: of 9,000 shards that `locate` had reported, about 3,000 were still corrupt under `healthy`.

**Cause.** An overflow of record repairs started only a comparison with the peers, which trusts the index.

**Fix.** It also starts the sweep's verification of the log, and the disk is not idle until that ends. The stored flag for record overflows stands for both, so the format is unchanged.

**Test.** `TestCorruptInlineShardIsRepairedAlthoughTheQueueIsFull`.

**Cost.** One read of the log after such an overflow, even if the reports concerned only missing records. A restart meanwhile repeats both passes.
