# An assumed freeze backdated an upload

Status: current.

**Found by** the independent model-run check `freezes` (`assumed-freeze-backdates-upload`). All peers of a gateway restarted during an upload.
A PUT that had been sent 6 s before that upload began then replaced it.

**Cause.** A gateway that loses all its peers assumes a freeze, and advances its stall clock by 5 s. That overstates an age, which is safe for an upper bound.
The upload's start time came from the same clock, but needs a lower bound. An earlier fix had removed this mistake only from the leads of clients' clocks.

**Fix.** The age from which the start time is computed omits freezes. The other users of that clock need upper bounds.

**Test.** `TestAssumedFreezeDoesNotBackdateAnUpload`.

**Cost.** After a real freeze, the upload's start time is later than its true one, so a slow write that overlaps it can need a retry.
