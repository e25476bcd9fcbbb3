# Addresses, DNS and duplicate processes

Status: current.

These choices came from failed procedures and counterexamples. Each has a test in virtual time in `internal/cluster/transport`.

## Changing an address

Only the lower index of a pair dials. A server that restarted at a new address was therefore unreachable for all lower ones until they had
restarted too, and the rolling restart waited for `healthy` at that server for ever.

| Option | Problem |
|---|---|
| Reload `cluster.yaml` while running | A second path for configuration, for one field |
| Both sides dial | After a pause, both handshakes finish together and each connection can replace the other, which fails the calls in flight. |
| **The higher index dials only to announce its address** | Chosen. It adds up to 0.5 s to the first connection of a moved server. |

The announcement has a side effect that we had not planned: the higher index now also learns why a peer is disconnected. Before, a
server with a wrong secret was diagnosed only by those below it.

## Slow DNS

The 1 s connection timeout included name resolution, so a dead first name server (5 s by default) prevented every connection. A longer timeout
would have slowed recovery from a partition, because TCP doubles its retransmission interval. Resolution now has its own timeout, and known
addresses are refreshed in the background. A stopped peer used to cause 20 queries a second from each dialer, and now causes one. The command
line had the same mistake with its 3 s probe.

## Two processes with one name

A new connection replaced the old one unconditionally, so a cloned machine and its original would displace each other in a loop. Refusing
every newcomer is wrong too: after a power loss, the old connection looks open for 5 s.

The acceptor now asks the connected process for a clock sample, and refuses the newcomer only if an answer comes within 500 ms. Mere input
is no evidence, since a paused acceptor reads a dead process's buffered frames when it resumes. The answer has to echo a timestamp taken
after the newcomer arrived.

The refused process keeps running. If it exited, a peer that happened to meet the clone first could stop the original.
