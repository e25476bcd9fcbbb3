# A write got 503 instead of 507 just as the disks filled

Status: current.

**Found by** the independent model-run check `moves`.

**Cause.** A write that full disks had refused was never resolved, to save their reserve, so its outcome stayed unknown.

**Fix.** It is resolved like any other. The first refusal makes the holder refuse later writes before it sends them, so only those in flight need that.

**Test.** `TestWriteThatFullDisksRefuseHasAKnownOutcome`.

**Cost.** One rewrite, of at most 128 KiB, from the reserve for each key with a write in flight at that moment.
