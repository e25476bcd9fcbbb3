# A host called `server2` selected another server

Status: current.

**Found by** the independent model-run check `operator`. With the hosts `server1.example.org` and following, `can-stop server2` judged the third host, and approved an outage.

**Cause.** A server's name, which counts from 0, took precedence over a short host name.

**Fix.** Commands refuse a name with both meanings, and give the unambiguous spelling. The admin API and an explicit `--name` keep the precedence, because programs and existing installations pass server names there.

**Test.** `TestHostThatIsNamedLikeAnotherServerIsRefused` in `cmd/skerry`.

**Cost.** Scripts for such a cluster must use full host names.
