# Idle disks stayed listed as slow

Status: current.

**Found in** model-run development tests, after a brief overload.

**Cause.** The moving average of a latency changed only with a new sample.

**Fix.** It expires after a minute without one.

**Test.** `TestLatencyOfAnIdleDiskExpires`.

**Cost.** An idle disk reports a latency of 0.
