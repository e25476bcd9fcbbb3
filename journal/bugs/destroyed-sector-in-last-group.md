# A destroyed sector in the log's last group

Status: current.

**Found by** the independent model-run check `disks`, which edited the logs of killed servers as a power loss would.

**Symptoms.** Random bytes in the last sector of an unacknowledged PUT of 40 KiB made the key's acknowledged version unreadable if all 16 disks
were writing. If 8 were, the other 8 never voted again. Separately, a second power loss that destroyed a sector of Pebble's manifest on 5 of 8 disks
left all disks `joining`, although the cluster had been healthy between the two.

**Causes.** The replay verified headers but not shards, so it indexed the interrupted entry. Enough disks then reported the version that it might
have been committed, and none could decode it. For the second symptom, compaction met the bytes that the first replay had skipped, took them for
entries that only the index retained, and set `logIncomplete` for good. The next rebuild of the index then deleted the purge epoch.

**Fix.** The replay verifies the shards of the last group, and skips an entry that fails. Bit rot in an acknowledged last group looks the same, so the
disk logs a loss, counts a corruption and compares its records with its peers before it votes. The catalog lists the skipped entries, with the state
values after them, until their segment is deleted. A rebuild of the index omits them too, and compaction does not count them as dropped. Damage in the
last group no longer deletes the purge epoch even if the same power loss costs the index. `logIncomplete` ends with the last segment of its time.

**Rejected.** Ending the log before the damage needs no list, but one flipped bit would then discard every later entry of an acknowledged group.
Skipping without a list lets a later rebuild restore the interrupted version.

**Tests.** `TestDestroyedSectorDiscardsInterruptedWrite`, `TestCorruptShardInAcknowledgedLastGroupIsReportedAsLoss` and
`TestLogReproducesIndexAgainAfterOlderSegmentsAreCompacted`. The earlier power-loss test wrote entries smaller than a sector, so it always destroyed their headers.

**Cost.** A field at the end of the catalog, from format version 4. A shard that rots in the last group of a crashed disk costs
a comparison instead of one repair.

A [power loss during the recovery](power-loss-during-recovery.md) needed a further fix.
