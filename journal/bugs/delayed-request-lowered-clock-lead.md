# A delayed request lowered the recorded lead of a client's clock

Status: current.

**Found by** the independent model-run check `tokens` (`delayed-request-lowers-clock-lead`). A client's clock was 14 s ahead, and a stall held two of its PUTs.
The later one arrived first, and the abandoned earlier one then replaced a newer object.

**Cause.** Each observation replaced the known lead, although it is only a lower bound.

**Fix.** The highest lead stays until no request has confirmed it for 15 minutes.

**Test.** `TestDelayedRequestDoesNotLowerTheRecordedLeadOfAClientsClock`.

**Cost.** After a clock is corrected in part, its client's overtaken writes can wait 250 ms for up to 15 minutes, as after a full correction.
