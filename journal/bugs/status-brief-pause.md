# Commands gave up on a server after 300 ms

Status: current.

**Found by** a model's review of this journal (`status-omits-briefly-paused-server`). A pause of 0.9 s made the state `degraded`.

**Cause.** Commands shared the timeout of the readiness check, which must answer a load balancer quickly.

**Fix.** They have their own timeout of 950 ms for a silent server, about the duration of a lease. This moves the limit and does not remove it: a longer pause is reported, as it should be.

**Failed attempt.** Waiting the full 2 s for every connected server failed `TestStatusDoesNotWaitForAPausedServer`, and used up the time in which a resumed server repeats its query.

**Test.** `TestStatusWaitsForABrieflyPausedServer`.

**Cost.** A command takes 0.65 s longer in the first 5 s of a server's pause.
