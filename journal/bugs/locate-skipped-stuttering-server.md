# `locate` skipped a server that had stuttered

Status: fixed in 0a329638.

**Symptom.** `TestRandomFaults` with packs found 43 objects with an `unknown` shard on one server while the status was `healthy`. Objects outside packs had it too.

**Cause.** The inspection waited only for the disks that writes would use. Requests avoid a server for 20 s after it has stalled repeatedly, although it answers.

**Fix.** It also waits, for at most 2 s, for an avoided server that is not silent. `TestInspectionWaitsForAServerThatRequestsAvoid` fails without that.
