# A removed quota returned from one server's disks

Status: current.

**Found by** the independent model-run check `shares` (`removed-quota-returns-from-disk`). A quota was removed while a server was down, and all servers then started while a set had no quorum. Every server enforced the old quota. A raised quota had the same fault.

**Cause.** The [stored ledgers](quota-after-restart.md) had no order, so an empty list could not override an older one.

**Fix.** Each list carries the time at which its measurement listed the quotas. A server that has not measured takes the buckets and limits of the newest list, and still the highest usage of any. Lists without a time are the oldest, and are merged as before.

The first version renewed the time at each measurement, so idle and full disks wrote every 5 s (`TestUnchangedQuotaIsNotStoredAgain`). It is now renewed when the list changes,
and after a start or an overdue measurement, in which the server may have missed both a removal and the restoration of a quota.

**Test.** `TestNewestQuotaAppliesAfterAllServersStartDuringAnOutage`, and the scenario.

**Cost.** 9 more bytes in the state value and 8 in the reply of method 162, both optional.
The order uses the servers' clocks, so a stopped server whose clock was ahead can override a change within that lead until the set is back.
