# A rebuild over a slow link discarded most of what it received

Status: current.

**Found by** the independent model-run check `scale` (`rebuild-over-slow-link`): 40 to 90 objects in 160 s, while the link carried 208 MB.

**Cause.** A disk requested up to 128 MiB of inline shards at once. The requests timed out and were repeated, while their replies still waited at the senders.
Extent repairs had the same mistake, with 96 MiB and a timeout of 20 s.

**Fix.** Each disk has a window for either kind (package `inflight`). It starts small, and follows the latency of the requests: towards 1 s for inline shards, whose
batches shrink with it, and 5 s for extents. One window per server was rejected, because the slow sources of one set would hold up the others.

**Test.** `TestRebuildOverASlowLinkKeepsWhatItReceives`.

**Cost.** A rebuild needs about ten round trips to reach its full rate. Sources that take over a second for any request get smaller batches.

**Open: `rebuild-expires-leases`.** With the window, three runs had 1, 0 and 1 expiries in 30 s instead of 8 to 29. Fifteen senders with the transport's smallest window of 32 KiB
still overflow a queue of 125 KB. Shrinking the window when round trips to peers rise was rejected by reasoning: busy processors have the same
effect, and healing would lose its minimum share. The remaining option is a smaller window and credit size for Heal bytes in the transport.
