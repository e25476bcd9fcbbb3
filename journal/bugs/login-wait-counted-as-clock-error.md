# The wait behind wrong secrets counted as a clock error

Status: current.

**Found by** the independent model-run check `shares` (`wrong-secret-fails-overwrites`). Beside 300 clients with a wrong root secret at its address, a correct client's sequential overwrites got 503 with the advice to correct its clock.

**Cause.** The tracking of a request began after the [wait for its login](bug-unlimited-logins.md). That wait therefore counted twice: as the lag of the signing time, and as the time of the body in the kernel's buffer. The write then seemed older than its client's previous one.

**Fix.** The tracking begins before the authentication. The wait counts once, like that for admission, and so does a slow lookup of the access key.

**Test.** `TestWaitBehindWrongSecretsCountsAsAgeAndNotAsAClockError` checks the attribution, and that a write which was overtaken during the wait is still refused. An in-memory connection has no kernel buffer, so only the scenario shows the double count.

**Cost.** None measured. After a wait of 4 s, a change without a body still gets 503, as after any other delay in its gateway.

**Open.** The independent model-run check `throttles` showed that a client with a wrong clock gets 503 for every retry if its login waits for 3 s (`wrong-secret-fails-retries-of-skewed-client`).
A retry proves that its client had an answer only if it follows sooner than any client's timeout. Leaving the wait out of that interval would admit abandoned attempts, so it was rejected.
