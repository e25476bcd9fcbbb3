# A server that started during an outage enforced no quota

Status: current.

**Found by** a model's review of the manual, and shown by the independent model-run check `clients` (`restart-during-outage-disables-quota`).

**Cause.** A measurement needs every set, and a server knew no quota before its first. Each new coordinator also granted the free space of the last measurement again.

**Fix.** A server whose measurement is overdue asks its peers for their ledgers every second, and reserves what the highest of them has claimed beyond its own.
A coordinator that is asked about an unknown bucket measures first, and answers 503 if it cannot.

**Rejected, not built.** Refusing all writes until the first measurement would let one set's outage stop buckets without a quota. Measuring only the available sets would
forget reservations for a set that only the coordinator cannot reach.

**If all servers start during the outage**, no peer knows the quotas, and a write of twice the quota succeeded. Each server now copies its ledgers to a state value of its disks
once a second, if they have changed, and at its stop. It reads that copy only while no responsive server has measured, so a server that was absent cannot revive a removed quota beside running peers.
We rejected reading the bucket's own quota record for each write: without the usage of the stopped set, every write of a limited bucket would get 503, and the record may be in that set.
The copies first had no order, so [a removed quota returned](quota-returned-from-disk.md).

**Tests.** `TestQuotaHoldsWhileServersRestartDuringAnOutage`, `TestQuotaHoldsAfterAllServersStartDuringAnOutage`, `TestRemovedQuotaDoesNotReturnFromTheDisks`.

**Cost.** Method 162, which earlier releases refuse. During an outage, one message a second between each pair of servers, if the cluster has quotas.
From format version 4, a state value of about 40 bytes per quota on each disk, which shares a later commit.
