# A partly disconnected coordinator refused writes into an empty bucket

Status: current.

**Found by** the independent model-run check `accounts` (`cut-off-coordinator-refuses-empty-bucket`). 10 s after all objects were deleted, a PUT through a healthy server got 403.

**Cause.** The coordinator only had to be responsive. One that reached a single peer answered from its last measurement, or measured its own disk, which missed the deletions.

**Fix.** Gateways skip a server that reports the loss of a quorum which they reach, as [lifecycle scans](cut-off-lifecycle-scanner.md) do. Such a server's disks are not measured first.
A refusal that rests on an overdue measurement is 503 instead of 403.

**Test.** `TestCoordinatorWithoutAQuorumRefusesNoWriteIntoAnEmptiedBucket` and `TestOutdatedMeasurementDoesNotReportAnExceededQuota`.

**Cost.** While a set has no quorum, clients retry their writes into a full bucket.
