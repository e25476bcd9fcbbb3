# Two late writes passed on times that proved nothing

Status: current.

**Found by** an independent review of two earlier fixes, from reading. Both now have tests that fail without the fix.

**A presigned upload after an assumed freeze.** A gateway whose peers have all restarted cannot measure its freeze, and assumes 5 s. Refusing every upload that was running then failed
`assumed-freeze-backdates-upload`, so we had refused only those whose last byte was read before the assumption. But the end of a body can wait in the kernel and be read later.
A signing time covers that case, because its lag includes the whole freeze. A presigned URL has none. It is now refused if the freeze falls into its last 32 MiB.
The test is `TestUploadWhoseEndIsReadAfterAFreezeOfUnknownDurationIsRefused`. The cost is one 503 for such uploads when all peers of their gateway restart.

**A completion whose upload seems newer than its arrival.** We had [capped](creation-time-made-completion-newer.md) the creation time at the arrival, which still discarded the delay that the signing time shows.
A creation time more than 2 s after the arrival is now ignored. The test is `TestCreationTimeAfterItsArrivalDoesNotHideTheDelayOfAProxy`.
A smaller step back of most clocks can still hide a delay of its own size. The guarantees exclude such a step, since it misleads the signing time too.
