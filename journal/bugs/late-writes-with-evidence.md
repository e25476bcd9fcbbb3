# Late writes applied although the server had the evidence

Status: current. It extends [Late writes by signing time](../send-time.md).

**Found by** the independent model-run checks `extents`, `ordering` and `clients`.

| Symptom | Cause | Fix |
|---|---|---|
| A PUT that had waited 13 s in the gateway's upload queue replaced a newer write. | The last byte was dated by the kernel's receive time, which is recent once a full receive window opens again. | All time in which the gateway does not read counts as age. It is measured between reads, so no wait can be overlooked. |
| A PUT applied when its gateway resumed, 22 s after reads had shown it as discarded. | Only a stall in the first 4 s of a request refused it whatever the key held. | A stall of 10 s does so too. |
| A delayed PUT or DELETE erased newer tags. A queued tag change was refused although nothing had changed. | A tag change kept `ModTime` and stored no time of its own, so it could only be required to be fresh. | The object stores that time, and a tag change follows the rule of every other write. |

Counting the gateway's waits over a whole body would have refused long uploads under ordinary backpressure. A delay proves nothing once more bytes
have followed it than the buffers on the path hold, so only the last 32 MiB count. That now applies to the client's pauses too.

**Tests.** `internal/kv/bodydelay_test.go`, `TestDelayedRequestUndoesNoLaterTagChange` and `TestDelayedTagChangeOfAnUnchangedObjectApplies`.

**Cost.** The time of a tag change takes 10 bytes and format version 4. An upload that the gateway holds up for 4 s in its last 32 MiB gets 503 if another
client wrote the key meanwhile, or if the key is new and a move into its set has just ended. A copy or completion gets 503 after a stall of 10 s.

That cost could repeat, which [start times](start-time-of-a-write.md) fixed. They also replace the stored time of a tag change.
