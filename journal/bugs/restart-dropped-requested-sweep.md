# A restart dropped a requested sweep

Status: current.

**Found by** a model's review of the known limits, and shown by `restart-drops-requested-sweep`: a corrupt shard stayed, and no sweep was pending.

**Cause.** The queue of requests was only in memory.

**Fix.** The state value `heal/sweep-requests` holds the queue and the position of its first request. `heal sweep` waits up to 1 s for it to be durable.
Earlier releases ignore that value. The queue in memory remains, because the damage that a sweep finds can reopen the disk and delete its state values.

**Test.** `TestRequestedSweepsResumeAfterACrash`.

**A remainder**, found by reading: a start that found damage in the log deleted that value, and with it the request. The retained value
`heal/sweep-pending` now survives, and requests a sweep of the whole disk (`TestRequestedSweepSurvivesTheLossOfStateValues`). Retaining the queue itself would be wrong:
its position lies behind failures that only the deleted repair queue held.

**Cost.** One flush per disk for each command, and one small log entry for each step of the sweep.
