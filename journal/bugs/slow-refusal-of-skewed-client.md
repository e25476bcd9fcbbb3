# A client with a wrong clock was refused three times in the simulation

Status: current. The checker was changed, and the product was not.

**Found by** seed 1000056, after unrelated changes had reshuffled the schedules.

**Cause.** Layouts reached the servers seconds late, so two attempts of one PUT waited 2.9 and 4.2 s for their refusals. Each retry therefore began over 4 s after its predecessor.
A retry is recognized only within 3 s, because a later one may follow the client's timeout instead of the refusal. No write was lost, and no answer was wrong.
The checker required admission within three attempts even then, which the protocol does not promise. The README's known issues have this 503 for a client that retries slowly.

**Change.** In a seed with moves, three refusals are a violation only if some retry began within those 3 s. Every other seed is checked as before, and so is the final verification of all seeds.

**Not tried.** A gateway could refuse such a request early while it cannot read the key, so that the retry is prompt.
