# A download whose first pin failed was unprotected

Status: current.

**Found by** a model's review of the fix for [downloads without a pin](download-without-pin.md), and shown by a test in virtual time.

**Symptoms.** A download began while the collector checked its extents. Its gateway paused within the next second, the key was overwritten, and the body ended early.

**Cause.** The collector's write pin made the lock servers refuse the read pin. The download proceeded, as after any failed request, and retried a second later.

**Fix.** Lock servers grant a read pin beside a write pin. The refusal had protected nothing: a batch removes only extents that were unreferenced a grace period earlier,
and the read pin excludes every later batch. After any other failure, the download waits for up to three attempts, and then gets 503 before its first byte.

**Rejected, not built.** Waiting for the collector's pin would let one slow disk block reads. Checking references before taking that pin would only make the conflict rarer.

**Tests.** `TestDownloadSurvivesCollectionIfItsFirstPinFails`, `TestDownloadSurvivesCollectionIfItsFirstPinLosesItsConnections` and `TestDownloadWithoutAPinFailsBeforeItsFirstByte`.

**Cost.** A download waits a second longer if its gateway has just lost most connections. Lock servers of earlier releases still refuse the pin, so the old behaviour lasts until they are upgraded.
