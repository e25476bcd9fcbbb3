# A removed server of the old release kept serving after `finalize`

Status: current.

**Found by** the independent model-run check `operator`. `finalize` succeeded, and the old process acknowledged a PUT afterwards.

**Cause.** The check skipped removed servers, and only a new handshake refuses an old release.

**Fix.** `finalize` refuses while such a server is connected. For one of the new release, see [removed-server-kept-format-version.md](removed-server-kept-format-version.md).
The first fix took a paused server for one that is switched off, as the independent model-run check `backups` showed. `finalize` now also refuses if a connected server does not answer.
It still cannot see a removed server that is connected only to other members than the answering one
(`finalize-misses-cut-off-removed-server`, expected to fail). Each member would have to check its own peers; that was not tried.

**Tests.** `TestFinalizeRefusesBesideARemovedServerOfAnOlderRelease` in `test/compatibility`, and the scenario `finalize-misses-paused-removed-server`.

**Cost.** After a removed server has lost power, `finalize` refuses until its connection times out.
