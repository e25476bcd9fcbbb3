# A pause of a gateway was taken for the lead of a client's clock

Status: current.

**Found by** the independent model-run check `freezes` (`pause-is-taken-for-clock-lead`). After about 1 in 100 pauses, each overwrite of one client through that gateway took 256 ms instead of 4 ms.

**Cause.** The lead comes from a reading of the wall clock and a later one of the stall clock. A pause between the two added to it, and the lead is kept for 15 minutes.
[The earlier fix](freeze-taken-for-clock-lead.md) subtracted only freezes.

**Fix.** A request records no lead if any stall has ended since its header. That replaces the subtraction.

**Test.** `TestPauseAfterReadingTheWallClockIsNoLeadOfAClientsClock`.

**Cost.** None: the client's next write records a real lead.
