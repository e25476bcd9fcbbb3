# HAProxy held the requests of a server that stalled after a 503

Status: current.

**Found by** a model's review of the shipped configuration, and shown with mock servers.

**Cause.** The health check relay ignores timeouts after a 503, so that a restart does not abort the downloads whose ends are still in socket buffers. Nothing ended that exemption.
A server that stalled while it was draining or not ready kept its requests for up to an hour.

**Fix.** The exemption ends once nearly all checks of 10 s have timed out. HAProxy 2.6 cannot record a timeout in a stick table, so the relay infers that from the rate of checks. A mock lost its request after 13.8 s.

**Rejected, not built.** Exempting only a draining server: one slow check of a restarted server that is catching up would then abort those downloads.

**Test.** `TestProxyEndsTheRequestsOfAServerThatStallsAfterA503`.

**Cost.** Such a request still waits 10 to 20 s, not 1.4 s. For its first 4 s, a new HAProxy process has too few checks for the exemption.
