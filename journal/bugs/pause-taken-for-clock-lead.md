# A pause of a gateway was taken for the lead of a client's clock

Status: current.

**Found by** the independent model-run check `freezes` (`pause-is-taken-for-clock-lead`). After about 1 in 100 pauses, each overwrite of one client through that gateway took 256 ms instead of 4 ms.

**Cause.** The lead comes from a reading of the wall clock and a later one of the stall clock. A pause between the two added to it, and the lead is kept for 15 minutes.
[The earlier fix](freeze-taken-for-clock-lead.md) subtracted only freezes.

**Fix.** The age of the header, without freezes, is read before the wall clock, so a pause between the two can only lower the lead.

**Failed attempt.** The first fix recorded no lead after any stall. The independent model-run check `stalls` showed that a pause of 0.8 s then discarded a real lead,
and that client's next, abandoned write replaced a newer one (`short-pause-discards-real-clock-lead`).

**Test.** `TestStallsDoNotChangeTheRecordedLeadOfAClientsClock`.

**Cost.** None.
