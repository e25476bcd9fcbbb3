# Two guarantees did not hold behind HAProxy

Status: current.

**Found by** the independent model-run check `frontends`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A PUT got 400 and applied, if its client closed its sending side. | HAProxy answers such a client itself, also after it has forwarded the request. | The backend has an empty error file for 400, so the connection just ends. | `TestProxyGivesNo4xxForAForwardedWrite` |
| An abandoned presigned PUT replaced a newer write, although its disconnection followed within 50 ms. | Its possible age was that of the server's own connection, which the proxy had just opened. | A request with `X-Forwarded-For` may be 15 minutes old. | `TestOvertakenWriteAppliesOnlyIfItsClientStillWaits` |

**What remains.** A client's first write, delayed by exactly the lead of its clock, looks like any prompt write. Only a wait of 250 ms before every overwrite could stop it.
HAProxy also limits a header's name to 255 bytes, which no setting changes. Refusing such metadata would break direct clients, and not help the stored objects.

**Cost.** Behind a proxy, a presigned write costs one small read, and 250 ms if its key has changed in the last 15 minutes.
