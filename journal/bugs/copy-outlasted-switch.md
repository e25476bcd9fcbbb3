# A copy that outlasted the switch replaced the applications' new objects

Status: current, and completed by [leases](../copy-leases.md). No release had the script.

**Found by** the independent model-run check `tokens` (`running-copy-overwrites-object-after-switch`). A repeated `copy` was still running when the switch succeeded.
It then replaced an object that an application had written, restored a deleted one, and exited with 0.

**Cause.** `copy` checked the migration's marker only before its first key, and the switch did not look for a running `copy`.

**Fix.** The switch refuses while the [token](migration-marker-returned.md) is absent, in both directions. `copy` deletes the token and then reads the marker, and the switch deletes the marker and then reads the token.
So at least one of them notices the other.

**Test.** The scenario. `delayed-copy-restores-migration-marker` now repeats the switch after that refusal, and keeps its assertion.

**Cost.** A few requests for each step.

**Limit, by reading.** Of two concurrent copies of one prefix, the first to end writes the token while the other runs. The manual allows only one.
