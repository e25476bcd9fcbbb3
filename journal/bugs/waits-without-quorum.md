# Requests waited too long for a set without quorum

Status: current.

**Found by** the independent model-run check `ordering`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| DeleteObjects of 1,000 keys took almost 5 minutes. | Each step of keys waited for its own timeout of 4 s. | After one key of a set is unavailable, the request's other keys of that set fail at once. | `TestDeleteObjectsWithoutQuorumWaitsOnce` |
| A write got its 503 after 8 s. | It stopped being fresh just before its timeout, and the read of its predecessor began a new one. | That read continues the write's attempts. | `TestWriteWithoutQuorumWaitsOnce` |
| Reads of a healthy set got `SlowDown` when another set stalled. | A write kept its request slot until its third failure, and the first took 5 s. | It releases the slot once its set lacks a responsive write quorum. | `TestWriteToAStalledSetReleasesItsPermit` |

The first form of the second test stopped 3 of 8 servers and passed without the fix: with a lock majority, the write fails in its resolution instead.

The independent model-run check `retries` found that a key moving out of an unavailable set failed the keys of its destination. Moving keys now count separately.

I did not make a round fail as soon as too few servers are responsive. Under CPU saturation, servers count as unresponsive although they answer,
and only such a round still finds them. A commit that is in flight when its set stalls therefore still waits 5 s.

**Cost.** A DeleteObjects fails the remaining keys of a set even if that set recovers during the request.
