# A write got 503 instead of 507 just as the disks filled

Status: current.

**Found by** the independent model-run check `moves`.

**Cause.** A write that full disks had refused was never resolved, to save their reserve, so its outcome stayed unknown.

**Fix.** It is resolved like any other. The first refusal makes the holder refuse later writes before it sends them, so only those in flight need that.

**Test.** `TestWriteThatFullDisksRefuseHasAKnownOutcome`.
`TestStateIsUnavailableOnceFullDisksFailWrites` then failed in 9 of 15 runs: it required any error of the first write after the status showed the full disks,
and that write can now succeed instead of getting 503. It now requires success or 507 of that write, 507 of the next, and the last acknowledged content.

**Cost.** One rewrite, of at most 128 KiB, from the reserve for each key with a write in flight at that moment.
