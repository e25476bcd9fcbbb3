# A read waited for an outage twice

Status: fixed. No release had it.

In the run of all scenarios, the control of `write-without-quorum-waits-twice` failed: most GETs to a set without quorum got their 503 after 8 s instead of 4. CI does not run that scenario.

A read renews its authorization before its response, even before an error, because NoSuchKey describes the bucket too. Since bucket policies, that renewal needs the bucket's policy, for the root key too.
So the read waited 4 s for its record, and then 4 s for the policy. A 503 reveals nothing, and now skips the renewal. `TestReadWaitsForAnOutageOnlyOnce` took 9.4 s of virtual time before.

My first guess was that requests kept their admission slots while they waited for the policy. Releasing those changed nothing, and I dropped it. A dump of the goroutines showed where the requests were.
