# A destroyed sector dropped the damage reports

Status: current.

**Found by** the independent model-run check `maintenance` (`destroyed-sector-drops-damage-reports`). After a power loss, an unrepairable object was no longer listed, and the state was `healthy`.

**Cause.** A start that finds a damaged entry deletes all ordinary state values, and the repair queue is one.

**Fix.** A retained state value says which kinds of entry the queue has. Without the queue, the disk runs the scans that follow an overflow.

**Test.** `TestDamageReportsSurviveADestroyedSectorAsScans`.

**Cost.** Format version 4, and one small log entry whenever those kinds change. After such a power loss, a disk with a pending report verifies all its checksums.
