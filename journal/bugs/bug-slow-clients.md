# Slow clients held shared capacity

Status: current.

Found by the independent model-run check `stress`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 1,850 slow PUTs of 100 KiB failed every GET | Only large transfers had a lower connection limit | A limit for every wait for a client, and a reserve for other keys | `TestSlowSmallUploadsLeaveRoomForRequests`, `TestUnreadResponsesLeaveRoomForRequestsAndOtherOwners` |
| Four unread responses blocked DeleteObjects | A request with a large body kept its ticket while it answered | Release it before any XML response | `TestResponseOfDeleteObjectsHoldsNoCapacity` |
| Unread listings took 1,134 MiB on a server of 512 MiB | Responses of up to 1 MiB, and waiting ones, were not counted | Count them from 384 KiB, and bound the waiting ones | `TestWaitingResponsesAreBounded` |
| One key's unread listings or long downloads excluded another key | The pools shared only the order of admission | Reserve an eighth for keys that hold little | `TestOneAccessKeyCannotFillAPool` |
| Bulk deletions over 36 sets failed GETs | Steps were bounded only per set | Bound them to half of the slots | `TestBatchStepsOfManySetsLeaveSlotsForRequests` |

Counting smaller responses let 80 unread pages fill the pool of a server with 2 GiB for 15 minutes, as the independent model-run check `requests` showed.
A slow response now loses its connection while others wait and its key holds more than an equal share (`TestSlowResponsesAreAbortedOnlyIfTheirKeyBlocksThePool`).

A second key still got only that reserve beside long transfers, which are [now preempted](bug-long-transfers.md).

Costs: a lone key has an eighth fewer concurrent transfers, and a server runs at most 128 deletions at once instead of 256.
