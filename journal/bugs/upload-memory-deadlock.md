# Uploads deadlocked on stripe memory

Status: current.

**Found by** a model's design review and the independent model-run check `extents`.

**Symptoms.** Of 100 slow PUTs through one gateway, 82 never got an answer, and later PUTs hung until a restart. Separately, a few uploads that
slowed down blocked all fast ones.

**Cause.** Since 607d5a8, a writer kept its last two stripes until it had received a third, so that it could start an extent again from memory.
It thus held short-stripe memory while it waited for more of it. It also held full stripes while it waited for its client, and only the one being
filled counted as slow.

**Fix.** A writer collects and releases its stripes before it waits for either budget, and once it has waited 100 ms for its client. For that, all
stripes but an extent's first are read on another goroutine. Whoever waits for memory now holds none, which also covers the paced copies of a move.
A fast upload no longer waits if slow ones leave less than one stripe.

Reverting 607d5a8 would have been shorter. But the restart from memory also saves an upload whose first stripe went to a server that had stopped
meanwhile, and the [early commit](restart-drops-open-shards.md) needs the same goroutine.

**Tests.** `TestSlowUploadsThatExhaustShortStripeMemoryComplete`, `TestIdleUploadReleasesTheStripesThatItHasSent` and `TestExtentRestartsWhileItsClientIsIdle`.

`TestRebuildOfHardDiskEndsBesideSlowClientsOfTwoKeys` combines 320 slow clients, two keys, `media: hdd`, purges and a rebuild on real processes. 071869f hangs in it, but passed with 96 clients.

**Cost.** Two goroutines and tickers for each stripe after the first. An upload below about 100 MB/s that loses a required disk in its second or
third stripe is read back from the disks instead of from memory.
