# A deleted table counted twice as free space

Status: current.

**Found by** one failure of `TestFullDiskRestartsAndRegainsItsSpace/long_keys`, with one ENOSPC, after which the test passed 100 times.

**Cause.** The estimate of free space is what the filesystem reports, plus the index's obsolete tables. Pebble deletes those in the background, just when the
disk measures its space after a compaction. A table that was already deleted but still listed counted twice, and the next compaction wrote beyond the real space.
On one processor that needs a preemption at the right moment, so only a busy machine showed it.

**How we knew.** Random yields at all filesystem calls gave no failure in 8 runs. Yields just before the measurement and before each deletion gave 4 in 15, two of which ended in a needless rebuild of the index.
Yields after the measurement, for our other guess that it overwrites concurrent charges, gave 0 in 15.

| Option | Result |
|---|---|
| A mutex around deletions and measurements | Not built. A slow deletion would delay the measurements of all disks on a flash device |
| Count a table as used while it is deleted | Not built. Too low an estimate refuses deletions, and can start a rebuild |
| Keep the previous estimate, within the measurement's uncertainty | Chosen. With the same yields, 0 failures in 40 runs |

**Test.** `TestMeasurementDuringTheDeletionOfATableDoesNotOverstateTheFreeSpace`.
