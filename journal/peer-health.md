# Peer health by group, and what a load balancer sees

Status: current.

## Comparing with the wrong servers

With one of three groups 2.5 ms farther away, 12 of its 16 servers declared themselves [overloaded](overloaded-holders.md), and the other 4 got
all its keys. Each compared its round trip with the cluster's, and the limit of a quarter also counted the cluster. But a key can move only within its group.

Three more rules had that mistake: a whole distant group counted as slow, its stall limit followed the near groups, and a group that restarted
together was put in slow start. All now use the group's median. In the same scenario with 48 servers in virtual time, the busiest holder has at most 1.4 times its share.

The flags *responsive*, *silent* and *in slow start* became one ordered `health.State`. A late pong alone makes a peer slow, never stalled.
We considered scaling the stall limit with the round trip that the peer announces. It would matter only above 37 ms, close to where the peer is slow anyway, so we did not build it.
`quorum` still has its own comparison of round trips, the fast positions.

## Readiness of a server that is cut off

One set with quorum made a server ready, because otherwise one failed set would remove all servers. A server that had lost another group therefore kept getting
requests that its peers could serve.

| Rule | Result, by reasoning |
|---|---|
| Not ready if any peer reaches more sets | One well-connected server would get all the load |
| Compare with the peers' latest counts | When a set fails for all, every fresh count is below the others' old ones, and all servers leave at once |
| **Not ready if most peers reach more, counted between two own counts** | Kept. It sends nothing extra while all sets have quorum. |

A check waits at most 250 ms for that, and otherwise repeats the previous answer. Waiting for silent peers took 300 ms or more, which the proxy below would take for a stall.

## Requests caught on a stalled server

HAProxy stopped sending to a stalled server, but kept the requests that it had sent, for up to an hour.

| Option | Result |
|---|---|
| A short `timeout server` for reads | Not built. In HAProxy 2.6 it also applies inside the body, so one slow disk would abort a download. |
| `on-marked-down shutdown-sessions` alone | Not built. A drain and a restart also fail the check, which would abort the downloads that `drain` waits for, or their ends in socket buffers. |
| The same, with checks through a relay that turns every failure but a timeout into a soft stop | Passed without TLS. With TLS, 18 of 120 reads failed: HAProxy does not retry a request that it aborts in the handshake. |
| **The first timeout is a soft stop too, and the connect timeout expires before the second** | No read failed in 20 runs each with and without TLS |

Our first test missed the TLS failure, because Go's client silently repeats a read on a reused connection.

Costs: a stall of more than about 1.1 s now aborts that server's running downloads, which used to wait. A caught write gets 502 only as
the first request of its connection. On a reused one, HAProxy closes the connection instead, which SDKs retry too.

[The published table](second-format-results.md#a-stalled-server-behind-haproxy) has three runs under load. In one, three overwrites took 5.1 s. A healthy gateway refused one of
them as late, 66 ms after another had closed its silent connection to the paused server. So some write probably waits for that disconnection instead of the stall. We have not found where.
