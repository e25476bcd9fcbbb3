# A lifecycle pass across midnight delayed the next by a day

Status: current.

**Found by** reading `computePassDelay`, and confirmed by the test below.

**Cause.** The next pass was due at the latest after the midnight that followed the end of a pass. The pages before midnight had been checked
against the previous day, so their objects expired up to a day late.

**Fix.** The limit is the midnight that follows the start of the pass. A pass that starts within the clocks' margin of 1 minute counts as one of the previous day.

**Test.** `TestPassThatSpansMidnightIsRepeatedOnce`.

**Cost.** One further pass after each that spans midnight. Passes of more than a day follow each other without a delay beyond 1 minute.
