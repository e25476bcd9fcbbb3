# Two clients with wrong clocks displaced each other's refusals

Status: current.

**Found by** simulation seed 100712. Two clients with one access key and different clock errors deleted the same key. Each got 503 for three attempts.

**Cause.** A server remembered one refusal for each request. The two requests were identical, so each refusal replaced the one that the other client's retry had to match.

**Fix.** It remembers [several refusals](clients-with-one-wrong-clock.md) of one request. The rule that recognizes a retry is unchanged.

**Test.** `TestClientsWithDifferentWrongClocksRetryTheSameRequest`. The seed passes too.

**Cost.** None: the bound on the number of refusals is the same.
