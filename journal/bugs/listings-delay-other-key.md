# One key's listings delay another key's requests

Status: reverted. The bug is open.

**Found by** the independent model-run check `stress` (`listings-delay-other-key`). Beside 600 listing clients, another key's small GETs had a p99 of 1 s.

**Cause.** A listing held one slot, like a small GET, but needs far more processor time. Even the lowest limit admits 32 for each processor, and every other request waits behind them in the run queues.

**Tried, not kept.** With a weight of 64 slots for each listing, the scenario passed in its one run, on a loaded machine. Without the weight, it had no result after 150 s.
But 16 listings that wait for hard disks would then hold all slots and block their own key's GETs.

**Second attempt.** Listings of objects had their own semaphore, whose limit followed the scheduling delay like that of the slots. Listings that wait for disks cause no delay, and so do not lower it.
One run of each variant, on four cores of a loaded machine:

| Variant | Median of the GETs, ms | p99 |
|---|--:|--:|
| The limit grows by one listing per timely sample; target 20 ms | 108 | 291 |
| The same; target 5 ms | 63 | 193 |
| The limit grows by a sixteenth; target 20 ms | 48 | 159 |
| **The same; target 5 ms** | 10 | 68 |
| Always two listings per server | 4 | 24 |

We rejected limiting listings only while a gateway serves several keys: their work is on the other servers too.

**Why it was undone.** The independent model-run check `shares` showed that any saturating load holds the delay near 20 ms, and so the listings at their floor.
Beside 300 clients' GETs, one-key listings fell from 3,472 to 28 a second (`small-listings-starve-beside-gets`). That is worse than the bug.
A fix should charge a listing by its entries, and only while it uses a processor.

**Test.** The scenario is expected to fail.
