# A copy beside the switch restored the marker of a finished migration

Status: current. No release had the bug.

**Found by** the independent model-run check `inventories` (`delayed-copy-restores-migration-marker`). After a `copy` had overlapped the switch, a repeated `switch` deleted the applications' new objects.

**Cause.** A regression of the first fix for stale inventories. Each `copy` gave the marker a new random key, so it could write one after the switch had deleted the last. The marker permits a switch.
A `copy` that a signal ended also left the key of its start valid (`killed-copy-leaves-inventory-valid`).

**Fix.** The marker has a fixed key again, and only a migration's first `copy` writes it. A separate token with a random key dates the inventory, and permits nothing. No token exists while a `copy` runs or after it is killed.

**Tests.** The two scenarios.

**Cost.** After a killed `copy`, the switch needs one that ends. A [running `copy`](copy-outlasted-switch.md) needed a further fix.
