# One key's listings delay another key's requests

Status: current.

**Found by** the independent model-run check `stress` (`listings-delay-other-key`). Beside 600 listing clients, another key's small GETs had a p99 of 1 s.

**Cause.** A listing held one slot, like a small GET, but needs far more processor time. Even the lowest limit admits 32 for each processor, and every other request waits behind them in the run queues.

**Tried, not kept.** With a weight of 64 slots for each listing, the scenario passed in its one run, on a loaded machine. Without the weight, it had no result after 150 s.
But 16 listings that wait for hard disks would then hold all slots and block their own key's GETs.

**Fix.** Listings of objects have their own semaphore, whose limit follows the scheduling delay like that of the slots. Listings that wait for disks cause no delay, and so do not lower it.
One run of each variant, on four cores of a loaded machine:

| Variant | Median of the GETs, ms | p99 |
|---|--:|--:|
| The limit grows by one listing per timely sample; target 20 ms | 108 | 291 |
| The same; target 5 ms | 63 | 193 |
| The limit grows by a sixteenth; target 20 ms | 48 | 159 |
| **The same; target 5 ms** | 10 | 68 |
| Always two listings per server | 4 | 24 |

We rejected limiting listings only while a gateway serves several keys: their work is on the other servers too.

**Test.** `TestListingsKeepTheRunQueueShortUnlessTheyWaitForDisks`, and the scenario.

**Cost.** While processors are short for any reason, a server runs one listing for every two processors, however small the listings are. A listing now waits up to 15 s instead of 2 s.
This was not measured on hard disks.
A key that floods a server with large listings gets more refusals: in one run each of `prompt-listings-exceed-memory`, 1,495 of 2,857 instead of 554 of 2,354.
