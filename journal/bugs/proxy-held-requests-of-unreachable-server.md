# HAProxy held the requests of an unreachable server

Status: current. Open for a server that is draining or not ready.

**Found by** the independent model-run check `maintenance` (`proxy-holds-requests-of-unreachable-server`). With the route to a server withdrawn, 4 of 16 clients reached their timeout of 30 s.

**Cause.** The health check relay failed a check only for a timeout. It took an immediate error for "connection refused", after which the old connections end by themselves. Without a route, they stay open.

**Fix.** Any check without an answer fails if the server is withdrawn already and its latest answer was not 503.

**Test.** `TestProxyEndsTheRequestsOfAServerWhoseChecksFailImmediately`.

**Cost.** HAProxy now aborts the downloads of a server that refuses connections without an earlier 503: after a crash, or after SIGTERM without the `s3.drain_delay` that the configuration requires.
The same applies to a server whose certificate it rejects.

**Open.** After a 503, immediate errors still end no request (`proxy-holds-requests-of-unreachable-draining-server`, expected to fail).
A stopping server refuses connections while its downloads finish, and HAProxy 2.6 does not tell the relay which error occurred.

**Considered, not built.**

- TCP keepalive ignores a connection with unacknowledged data, and `tcp-ut` also ends an upload that the server postpones.
- An unreachable server causes one timeout before the errors, and a stopping one does not. That holds only while the relay has a pooled connection to it.
