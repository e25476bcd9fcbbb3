# A server that had missed a new quota enforced none during an outage

Status: current.

**Found by** the independent model-run check `throttles` (`resumed-server-ignores-new-quota`). A server was paused while a quota was set, and resumed while a set had no quorum.

**Cause.** A server that had listed the quotas once never adopted a further one from its peers.

**Fix.** While its measurement is overdue, it adopts the quotas of a peer that has listed them later. It never removes or raises one that way, because the order depends on the servers' clocks.
A server that has missed a removal therefore answers 503 to writes beyond the old quota until the set is back.

The independent model-run check `tokens` showed that the first fix omitted a lowered quota and peers that had restarted (`resumed-server-ignores-lowered-quota`, `resumed-server-ignores-quota-of-restarted-peers`).

**Test.** `TestServerThatMissedANewQuotaInheritsItDuringAnOutage`.

**Cost.** During such an outage, each server asks its peers once a second, now also in a cluster without quotas.
