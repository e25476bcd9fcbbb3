# A rebuild never ended under steady writes

Status: current.

**Found by** the independent model-run check `disks`. It replaced a hard disk with 10,000 objects of 129 KiB while 16 keys of 128 KiB were
overwritten 150 to 350 times a second. All shards were rebuilt, but the disk stayed at 99% until the load stopped, so `can-stop` blocked.

**Cause.** The repair position had to reach the head of the change log. If that was far ahead, it scanned the index instead. The scan is paced,
so the head was far ahead again at its end, and the next scan began.

**Fix.** The end of a backlog is fixed when the repair position starts to move, and the inspection itself repairs what it finds beyond that end.
The inspection had the same mistake: it was paced whenever it was a page behind, so faster writes kept it from the head, for which the
repair waits. It is now paced only in a scan and for records from before the disk voted. That part was found by reading.

**Rejected.** One more pass from the first shard that was found missing during the scan. A disk that misses a shard during each scan would still never finish.

**Test.** `TestRebuildEndsWhileTheLogGrowsFasterThanTheIndexIsScanned`. Its first forms passed without the fix.
A faster log, the first guess, did not help: a scan of a single page ends where the inspection is.

**Cost.** Shards that a voting disk misses during its last pass are repaired in record order, before the older backlog.
