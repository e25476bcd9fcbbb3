# A cut link hides a gateway's latest writes from a quota

Status: current. The bug is open, and no fix was built.

**Found by** the independent model-run check `accounts`: in one of three runs with a cut link between a gateway and the first disk's server, a bucket reached 114% of its quota.
`TestQuotaHoldsWhileAGatewayCannotReachTheMeasuredDisk`, which is expected to fail, reaches 125% with a single coordinator. So the documented excess of two coordinators does not cover it.

**Cause.** A measurement reads one disk of each set, which counts as caught up for 2.5 s after a poll of its peers. That disk gets the gateway's writes only at its next poll.
The coordinator releases their reservations at once, and grants the space again. The excess is at most the gateway's writes of those 2.5 s.

| Considered | Why it was not built |
|---|---|
| An exact measurement waits for a poll that began after it | This removes the cause, but each waiting write would wait for the disk's copying too, within its timeout of 1.5 s. There was no time to measure that under load. |
| Skip a disk whose server cannot reach some gateway | It misses the seconds before the detection. Any stopped server would disqualify all disks. |
| Keep reservations for 2.5 s longer | Space that overwrites free would no longer be available at once. |
