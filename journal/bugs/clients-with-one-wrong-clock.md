# Several clients with the same wrong clock refused each other's retries

Status: current.

**Found by** the independent model-run check `stalls` (`clients-with-one-wrong-clock-displace-refusals`). Eight clients whose clock was 10 s behind deleted one key, and each got 503 ten times.

**Cause.** A retry must arrive after the refusal that it matches. Another client's identical request had replaced that refusal with a later one.
[The fix for different clocks](skewed-clients-displaced-each-other.md) kept only one refusal for each lag.

**Fix.** A server keeps a request's refusals of the last 3 s, and its latest 256 of any age.
The first fix kept only the former. The independent model-run check `tokens` showed that the retry of a slow upload is recorded later (`slow-uploads-displace-refusals`, the only test of that case).

**Test.** `TestAnotherClientsRefusalDoesNotInvalidateARetry`.

**Cost.** More refusals for one request, within the same total.
