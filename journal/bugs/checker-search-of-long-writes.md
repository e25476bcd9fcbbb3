# The simulation's checker timed out on a correct history

Status: current.

**Found by** seed 1000037 in CI, which ended as unverified after 2 minutes. Alone, the same history was accepted after about 105 s.

**Cause.** Probably one PUT that took 6 s. Porcupine first orders an operation as early as it can, and learns of the mistake only at a later read. It then tries the orders of all operations in between.

**What did not help.** Keeping only the first and the last read of each ETag left the search above 80 s, so we removed that again.

**Fix.** If a unique ETag was seen, its write follows every operation that left another ETag and ended before that read began. The checker now starts the write's interval there. The whole seed takes 10 s, with the same trace.
A shorter interval only removes orders, so the checker accepts no history that it refused before. [A count of steps](simulation-limits-in-real-time.md) has since replaced its timeout.

**Tests.** `TestCheckerOrdersALongWriteWithoutAnExponentialSearch` fails without the fix. `TestCheckerClassifiesHistoriesWithALongWrite` has wrong histories that must still be refused.
