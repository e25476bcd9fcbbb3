# A replacement inherited the read slots of a hung disk

Status: current.

**Found by** a model's design review, and shown by the independent model-run check `swaps`.

**Symptoms.** After a hung disk was replaced without a restart, the new one served no download. The state was `healthy`, but with one more server
stopped, every large GET got 503.

**Cause.** The eight slots for bulk reads, and the budget of queued requests, belonged to the set. Reads that hung in the kernel never returned theirs.

**Fix.** That state belongs to the open store. The first request to another store replaces it, and aborts the previous store's uploads.

**Test.** `TestNextStoreDoesNotInheritHungReads`.

**Cost.** One pointer comparison for each request.
