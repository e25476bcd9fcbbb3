# A test assumed that compaction trims every cursor

Status: current.

**Found by** one run of CI. `TestTrimmedCursorContinuesInLogOrder` then failed in 5 of about 300 repetitions.

**Wrong guesses.** The peers had not failed to compact: one had reclaimed 4 MB after the four rounds of overwrites. Nor did it help to overwrite the older records too.

**Cause.** In each failed repetition, a peer still had the changes behind the stopped disk's cursor, so the disk correctly read them, with lookups. Compaction takes the segments with the highest share of garbage, and
since [tiny records have an allowance](../bulk-load.md), it probably stays below its limit without the oldest one. That peer trimmed its changes only after about 31 rounds, in all five traced cases.

**Fix.** The test overwrites until every peer reports that the cursor is no longer retained. Its assertions are unchanged, and 235 of 235 repetitions passed, two of which needed more rounds.
