# A rebuild stalled on a link that delivered no whole request in time

Status: current.

**Found by** the independent model-run check `pins` (`rebuild-of-medium-objects-stalls-on-lossy-link`). With 4% loss and 40 ms of jitter, a rebuild of objects of 2 MiB stopped at a third.

**Cause.** A batch had up to 16 MiB and a step 4 MiB, whatever the link delivered. A request that timed out after 20 s lost what it had received, and was repeated at the same size.

**Fix.** Once a request has taken 10 s, a disk's batches and steps have at most half of its [window](rebuild-over-slow-link.md), which follows the delivered rate. The smallest window is 256 KiB instead of 1 MiB:
the abandoned replies of each failed request still cross the link, so at 100 KB/s requests of 512 KiB never caught up.

**Failed attempts.** A size with thresholds of its own depended on them: one setting finished, another did not within 42 minutes.
Starting small on every link broke `TestBatchedRepairReadsEachSourceOnce` and `TestRebuildReadsSourcesInPhysicalOrder`.

**Test.** `TestRebuildFinishesOverALinkThatDeliversNoWholeRequestInTime`.

**Cost.** After one slow request, and until its server restarts, each rebuild of that disk begins with small requests, which need more seeks.
At 100 KB/s, 12 MiB take 7 to 10 minutes instead of 2, because of the first, oversized requests.
