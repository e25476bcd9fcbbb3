# A saturated gateway refused concurrent uploads as late

Status: current.

**Found by** the independent model-run check `retries`, as a regression of [the previous fix](late-writes-with-evidence.md). Of 48 concurrent uploads of 24 MiB
to one key through a saturated gateway, 41 got 503 in three attempts.

**Cause.** A late write was compared with the time at which the key's version committed. The guarantee concerns the time at which that write began,
and uploads that wait together begin together.

**Fix.** A version stores the latest start of the writes that it contains or has replaced. The holder computes it, because only it knows the
predecessor of a fresh write. Without that inheritance, a slow upload would hide a newer write from a late one. A change of tags sets the same
field, so the object's own tag time is removed. Small writes keep their commit time: they may be speculative, or be combined with later ones.

**Rejected.** Acknowledging the late upload without storing it is linearizable, but the guarantee says 503, and the gateway cannot tell that the other write was unconditional.

**Tests.** `TestUploadsThatWaitedTogetherAllApply` and `TestSlowUploadHidesNoNewerWriteFromALateOne`.

**Cost.** Format version 4, and 7 bytes in the record of a large object or a part. A late write over such a version looks up its bucket.
