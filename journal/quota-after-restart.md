# A server that started during an outage enforced no quota

Status: current. Partly open.

**Found by** a model's review of the manual, and shown by the independent model-run check `clients` (`restart-during-outage-disables-quota`).

**Cause.** A measurement needs every set, and a server knew no quota before its first. Each new coordinator also granted the free space of the last measurement again.

**Fix.** A server whose measurement is overdue asks its peers for their ledgers every second, and reserves what the highest of them has claimed beyond its own.
A coordinator that is asked about an unknown bucket measures first, and answers 503 if it cannot.

**Rejected, not built.** Refusing all writes until the first measurement would let one set's outage stop buckets without a quota. Measuring only the available sets would
forget reservations for a set that only the coordinator cannot reach.

**Open.** If all servers start during the outage, no peer knows the quotas. That needs a copy of them in every set. `TestQuotaHoldsAfterAllServersStartDuringAnOutage` is expected to fail.

**Test.** `TestQuotaHoldsWhileServersRestartDuringAnOutage`.

**Cost.** Method 162, which earlier releases refuse. During an outage, one message a second between each pair of servers, if the cluster has quotas.
