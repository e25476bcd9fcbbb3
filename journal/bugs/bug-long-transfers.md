# Long transfers kept more than their key's share of the buffers

Status: current. Open for copies.

**Found by** the independent model-run check `stress`. After [its first fix](bug-slow-clients.md), a second key still got a sixteenth of a full pool instead of half, and then 503 `SlowDown`.

**Cause.** The pools shared only the order of admission. A transfer kept its reservation until it ended.

**Fix.** Every 250 ms, a transfer checks whether its key is above an equal share while another waits within its own. It then returns its reservation, queues for it again, and runs at 768 KiB/s meanwhile.
That is the state of a slow client, whose memory is already bounded without a reservation.

| Alternative | Why not |
|---|---|
| Admit the second key beyond the limit | It exceeds `memory.request_buffers` |
| Leave half of each pool unused | It halves a lone key's transfers, and fails for a third key |
| Pause or abort the excess transfers | Their clients fail |
| Delay inside `TrackClientIO`, as in the first draft | An upload's delay then counted as a wait for its client, from which the check for late writes infers that the bytes are new |

**Test.** `TestSecondAccessKeyGetsHalfOfAFullPool`. It now starts transfers that move bytes, instead of bare reservations.

**Cost.** While keys compete for a pool, the excess transfers are slow, and such an upload may be stored in [small units](../extent-slow-clients.md).

**Open.** A server-side copy has no client whose bytes pass through the transfer, so nothing delays it yet. It keeps its reservation for up to 5 GiB.
`TestSecondAccessKeyGetsHalfOfAPoolFullOfCopies` has the earlier form of the test, and is expected to fail.
