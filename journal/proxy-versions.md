# One HAProxy configuration for 2.6 to 3.4

Status: current.

**Problem.** A model's comparison with HAProxy's manual and history found three faults. CI had run only Debian 12's 2.6.12.

| Fault | Cause | Fix |
|---|---|---|
| From 3.3, every request failed while all servers showed `UP` | The client's `Host` is sent as SNI, and then replaces `verifyhost` | `sni` on each server line |
| From 3.2, and in Debian 13's 3.0.11, a stalled server's reads were not sent again | We relied on an undocumented side effect of `shutdown-sessions` | Reads pass through a second hop, which retries an empty response |
| After a reload, PUTs on idle connections waited for a stalled server | The old process keeps those connections, but runs no health checks | It passes its last requests to the new process, over the same hop |

| Option for the reads | Result |
|---|---|
| A short `timeout server` until the response begins | Not built. 2.6 cannot lift it for the body, and it would fail slow listings. |
| The hop over an abstract socket | Passed on 3.4.7. A reload crashed 2.6.12 in `pause_listener`. |
| The hop over the health checks' port, for every version | Passed on 2.6.12 and 3.4.7, at the cost below |
| **The same, except for the reads of 2.6.12** | Passes on 2.6.12, 3.0.11, 3.2.26 and 3.4.7. Any later 2.6 takes the hop, because the change was backported to 3.0, and may be further. |

Removing `option idle-close-on-response` would also have fixed the reload, but [cuts paused downloads](bugs/proxy-closed-paused-download.md).

**Cost of the hop.** HAProxy 2.6.12's CPU time with TLS to the clients, on three cores shared with four servers and `skerry bench`, in three alternating runs of 4 s:

| | Without | With |
|---|--:|--:|
| GET of 4 KiB, µs | 104, 131, 127 | 184, 196, 180 |
| Download, s per GB | 1.03, 1.12, 1.21 | 1.75, 1.79, 1.68 |

A read also takes a second of HAProxy's connections. With `maxconn 2000` and an open loop of 3,000 GETs a second near the cores' limit, two of three runs with the hop had a median of 0.2 and 11 s, against 2 to 10 ms without.
We infer that the clients had taken every connection. The configuration now states what `maxconn` must allow; it cannot reserve a share.

**Limit.** A request that the old process had sent before a reload still waits if its server then stalls.

**Tests.** `TestProxyHasAnotherHostNameThanItsServers`, `TestProxyReleasesTheRequestsOfAStalledServer` and `TestReloadedProxyReleasesTheWritesOfAStalledServer`. CI runs the proxy's tests with
2.6.12 and with the newest HAProxy of Debian's development suites, which `scripts/install-newest-haproxy.sh` unpacks.
