# A removed server of the old release kept serving after `finalize`

Status: current.

**Found by** the independent model-run check `operator`. `finalize` succeeded, and the old process acknowledged a PUT afterwards.

**Cause.** The check skipped removed servers, and only a new handshake refuses an old release.

**Fix.** `finalize` refuses while such a server is connected. A removed server of the new release has no disk on which to record the version, and keeps the older, valid encodings until it reconnects.

**Test.** `TestFinalizeRefusesBesideARemovedServerOfAnOlderRelease` in `test/compatibility`.

**Cost.** None.
