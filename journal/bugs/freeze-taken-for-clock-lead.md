# An assumed freeze was taken for a wrong clock of the client

Status: current.

**Found by** the independent model-run check `histories` (`restart-of-all-peers-delays-later-overwrites`). After all peers of a gateway had restarted, each overwrite through it took 250 ms, for 15 minutes.

**Cause.** Without a peer that remembers it, a server assumes a freeze of 5 s, which ages its running requests although no wall time has passed. Their signatures then seem to be
in the future, and [the rule for concealed delays](late-writes-without-evidence.md) stored that lead for their sender.

**Fix.** The stored lead omits the freezes during the request. [A pause](pause-taken-for-clock-lead.md) needed another fix. The running requests are still refused as late, and their message still suspects the client's clock.

**Test.** `TestFreezeIsNotTakenForTheLeadOfAClientsClock`.

**Cost.** None.
