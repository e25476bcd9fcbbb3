# An upload's creation time made a late completion newer

Status: current.

**Found by** seed 1000037 of the simulation, after unrelated changes had altered its schedule. A completion waited for 5.7 s in a partly disconnected gateway, and then replaced a deletion that was sent 5.2 s after it.
Commit `8726206` has the same rule.

**Cause.** A completion counts as sent no earlier than its upload's creation, which spares clients with slow clocks a retry. The seed's servers have clocks that differ by days, and change at each restart.
The creation time was 43 hours after the deletion's `ModTime`, and it replaced the conservative estimate of the send time without any upper bound.

**Fix.** The creation time now counts only up to the request's arrival, by the earliest time of the set.

**Test.** `TestCreationTimeAfterItsArrivalDoesNotMakeARequestNewer`, and the mutation `creation-after-arrival`.

**Cost.** While many of a set's clocks disagree, a part or completion that takes over 4 s can get 503, as other slow writes do.
