# Delayed reports of full disks refused writes

Status: current.

**Found by** seed 335 of the simulation: a PUT failed with "too many disks of the set are full" 4.4 s after all disks had space again, in the state `healthy`.

**Cause.** A server reports a full disk twice a second, and the receiver trusts a report for 1.25 s from its arrival. Three servers were partitioned while their
disks were full. Their connections survived, and delivered the queued reports 4 s later. Newer reports without the full disks followed in the same millisecond,
but nothing withdrew a report before its expiry.

**Wrong guess.** The reserve of full disks was suspected, because the seed had passed before that change. It had only changed the schedule.

**Fix.** A report withdraws the full disks that only its predecessor listed. A server sends one more report after its last disk stops being full, even an empty one.
The other conditions keep their lifetime: they affect routing, and refuse nothing.

**Test.** `TestLaterReportWithdrawsFullDisk`.

**Cost.** One message per peer when space returns. The format is unchanged, and an earlier release reads the empty report without effect.
