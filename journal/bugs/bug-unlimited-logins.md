# Failed logins had no limit

Status: current.

**Found by** a model's review of the documented limits. A root secret may have only 8 characters, and a server tested guesses as fast as it got them.

**Fix.** After a wrong secret, the next login from that address waits until 10 ms have passed, whether it is right or wrong. A right one takes no time, so one client with an outdated secret delays the others by at most 10 ms.
The queue is fair among the last hops of `X-Forwarded-For`, and one limit covers S3, the admin API and the console. Secrets of 40 or more characters, which includes all generated ones, skip it: their requests can never be delayed this way.

| Earlier attempt or alternative | Result |
|---|---|
| Refuse an address after failures, unless it has logged in before | The independent model-run check `requests` showed that after a restart, one outdated client locked out the correct secret, behind a proxy for everyone. It was removed. |
| Delay only the failures | A guesser takes a missing prompt answer as the failure |
| Limit only the admin API | An S3 signature tests the same secret |
| Refuse a weak secret | It would stop existing clusters |

**Tests.** `TestWrongSecretsDoNotLockOutTheRootKey`, `TestGuessesAreLimitedAndDelayOtherClientsByOneInterval`, `TestDisconnectedGuesserLearnsOneResultPerInterval`, and the scenario `stale-client-locks-out-root-key`.

**Cost.** A server cannot tell clients at one address apart. With a short root secret, each concurrent wrong login from there delays a right one by 10 ms, and several hundred cause 503 while they last.
The limit is per address and server, so a guesser with many addresses gets 100 guesses a second from each.
