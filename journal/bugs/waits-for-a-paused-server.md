# Two requests waited for one paused server

Status: current.

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| The independent model-run check `ordering` | DeleteBucket took 5 s. | Its strict scan awaited every server that was responsive at its start. | It awaits those that still are. The required number of disks is unchanged. | `TestDeleteBucketDoesNotWaitForAPausedServer` |
| Our own load runs | A request waited 5 s for a stalled holder. | A call watched its holder only if that was responsive at the call's start, which follows the selection. | It watches whenever another server could take over. | `TestCallDoesNotWaitForAHolderThatIsAlreadyUnresponsive` |

**Cost.** A write that races with DeleteBucket, and is only on the paused server's disk, gets 503 instead of `NoSuchBucket`.
