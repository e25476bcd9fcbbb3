# Fencing the earlier runs of skerry-copy

Status: current. Commit 8726206 was released with the bug.

**Problem.** A `switch` that outlasted a second one deleted the applications' new objects and printed "All objects are equal.". A `copy` that outlasted a second `copy` and the switch
replaced new data and recreated deleted objects. A model's review found both by pausing a run. Each run read the migration's marker only at its start.
[The previous fix](bugs/copy-outlasted-switch.md) had named the second case as a limit, and left it to a sentence in the manual. A paused `restore` and the last PUT of a `backup` had the same flaw.

| Option | Why not |
|---|---|
| Read the marker before each write | A run can pause between the two, and a request can wait in a proxy. |
| `If-Match` or `If-None-Match` on each write | A key that the applications have deleted satisfies `If-None-Match` again, and one that they rewrite with the same bytes satisfies `If-Match`. A change of tags keeps the ETag. MinIO's DELETE has no condition. |
| Every write as a multipart upload, which the switch aborts | It needs no clock, but takes three requests for each small object, changes every ETag, and does not cover deletions. |
| An access key for each run, which the switch revokes | It needs each store's administration API and an administrator's key. |
| Refuse while another run's record exists | A killed run looks like a paused one. Only its own machine can tell, and even that says nothing about its requests in flight. |
| **A lease in the destination, and signatures that expire with it** | Chosen. The others were not built. |

**Design.** A run stores a record, and reads it again whenever its last reading is 5 s old. It signs each PUT, DELETE and completion in the query, for 20 s from the *store's* time of that reading.
So the store enforces the lease, and the client's clock and pauses do not matter. Stores check the expiry only when a request starts, so the body checks the lease between its blocks.
A pause inside a body ends with the store's timeout: 60 s in Skerry, and 60.5 s measured in MinIO RELEASE.2025-01-20. We had expected 30 s there. With 15 s for the commit, a later run waits 95 s after it has revoked a record.

- A revoked record is overwritten, and deleted only after the wait. Otherwise a third run would not wait if the second was killed.
- A run's own attempt that got no answer or a 5xx can also apply after the switch, so it waits for that too.
- A `copy` waits at its end, when the time has usually passed. The switch then need not wait while the applications are stopped.
- A backup only adds versions, and its manifest names them. So only the manifest needs a guard, and `If-Match` suffices, because no manifest repeats.

**Cost.** One GET for each worker every 5 s, about six requests for each run, and 95 s after a killed run or a write of unknown outcome.

**A second fence.** The lease had three gaps: a proxy that trickles an old body, a server whose clock is ahead when it confirms the lease, and the released script.
The conditions that were rejected above as the only fence need neither a clock nor a timeout, so every write now has one too. It names the ETag that the run saw before it checked its lease.
`copy` takes it from its listing and `switch` from its comparison; only `restore` pays a HEAD for each object. Skerry also answers a GET with the majority's time in `Date`, which closes the second gap there.
A deadline for the end of the body would close the first, but would fail every honest upload that is slower than 200 KB/s. Nothing but the revocation of its key stops the released script.

**Limits.** Through the first gap, or the second in MinIO, a write can still recreate a deleted key. Each has a scenario that is expected to fail. A run begins with its first answer from the destination: a `copy --overwrite` or `restore` that is paused before that equals one that starts later.

**Tests.** `TestNoEarlierRunChangesTheDestinationAfterTheSwitch` delays nine kinds of request, in both directions, with shortened times. The scenarios of `overlaps` use the real ones.
