# A removed server kept the previous format version

Status: current.

**Found by** a model's reading of `upgrade finalize`, and reproduced by the test. A removed server still serves clients, and did so without the fixes that need the new version until it reconnected.

**Cause.** Finalizing skipped removed servers, which have no disk on which to record a version.

**Fix.** Both steps also go to the removed servers that are connected to the finalizing one. They keep the version in memory, and learn it again from a handshake after a restart.

**Test.** `TestFinalizeRaisesARemovedServer`.

**Cost.** Finalizing is interrupted if such a server stops answering meanwhile. One that is connected only to other members is still raised by its next handshake.
