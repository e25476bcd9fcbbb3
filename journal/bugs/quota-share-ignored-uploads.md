# Small writes took the space of a running upload

Status: current.

**Found by** the independent model-run check `accounts` (`small-writes-ignore-running-upload`). Beside an upload of 99% of the quota, the bucket grew by 0.9% every 5 s.

**Cause.** Only the coordinator asked the gateways for their writes in progress. Each other gateway computed its own share from the stored bytes alone.

**Fix.** Every measurement asks.

**Test.** `TestSmallWritesLeaveTheSpaceOfARunningUpload`.

**Cost.** While any quota exists, each server sends each other one small request every 5 s: 460 a second with 48 servers, by calculation.
