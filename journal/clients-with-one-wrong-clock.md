# Several clients with the same wrong clock refused each other's retries

Status: current.

**Found by** the independent model-run check `stalls` (`clients-with-one-wrong-clock-displace-refusals`). Eight clients whose clock was 10 s behind deleted one key, and each got 503 ten times.

**Cause.** A retry must arrive after the refusal that it matches. Another client's identical request had replaced that refusal with a later one.
[The fix for different clocks](skewed-clients-displaced-each-other.md) kept only one refusal for each lag.

**Fix.** A refusal is replaced only once it is too old to match a retry.

**Test.** `TestAnotherClientsRefusalDoesNotInvalidateARetry`.

**Cost.** A server remembers every refusal of the last 3 s for one request, within the same total.
