# A test assumed that compaction trims every cursor

Status: current.

**Found by** CI. `TestTrimmedCursorContinuesInLogOrder` failed in 5 of about 300 repetitions, and in nearly all with the race detector.

**Cause.** A peer still had the changes behind the stopped disk's cursor, so the disk correctly read them, with lookups. Compaction archives only the changes that are still live, and a cursor
is lost only when archived changes are trimmed. The test overwrote all of its keys in every round, so whole segments died. Since [tiny records have an allowance](../bulk-load.md), the dead segments
alone bring the garbage below its limit. Nothing was archived, and the cursor stayed valid, as it should.

**Wrong guesses.** The peers had not failed to compact, and it did not help to overwrite the older records too. We then blamed the oldest segment, and overwrote until the cursor was gone.
That passed 235 of 235 repetitions without the race detector, by the luck of a partly live segment, and failed after 100 rounds with it.

**Fix.** One write in 33 is of a key that is never overwritten, so every segment has live changes. The assertions are unchanged. With the race detector, 8 of 8 repetitions needed 4 or 5 rounds.
