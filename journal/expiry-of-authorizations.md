# An authorization expires on the holder's clock

Status: current, except that `HasEarlyStall` is restored: it also [prevents late overwrites](review-of-changed-tests.md#a-third-review). The gain below is therefore gone.

**Problem.** A revoked key must stop within 3 s, but the gateway checked it only before the request and after its body. A pause after the last check
was covered by a guess: `HasEarlyStall` refused any write that met a stall of 3 s within 4 s of its header or its last byte. That guess was corrected
[twice](bugs/resumed-gateway-uploads.md), and [again](bugs/revoked-key-after-last-read.md), and still missed a copy, which has no body (`revoked-key-commits-long-copy-after-pause`).
It also covered no write of a bucket's or an upload's record. Roles and bucket policies would each have needed the same guess.

| Option | Result |
|---|---|
| Check the key before the commit of a copy, and count the 4 s from there | A third correction of the same guess. Each new slow operation would need another |
| Send the key's ID to the holder, which looks it up | The record layer would depend on keys, roles and policies, and the holder's own cache can be as old |
| A field of `client.WriteRules` | Eleven callers would pass it on, and the writes without rules would stay uncovered |
| **The request's authorization returns its expiry, which caps the write's deadline** | Chosen. The holder already enforces that deadline on its own clock |

Each attempt of each write calls `sendtime.Authorizer`. It answers from the cached key table, with the start of that table's read plus 3 s.
A write that expires on its way is not applied, and its next attempt waits for a newer table. The authorizer belongs to the request, like its send time, so it also covers
the records that a request writes without rules. The error is a 503, because an earlier write of the request may have applied. The client's retry gets the 403.

Deleted: `HasEarlyStall`, `SumEarlyStalls`, the distinction of freezes from other stalls in the monitor's history, the reader that checked the key at the end of a body,
and the check before each write operation.

**Gain.** A valid request that meets a stall of 3 to 10 s now applies if its key has no newer write. It used to get 503.

**Cost.** A busy server's table is up to 1.1 s old, so a write may wait only 1.9 to 3 s at its holder before it is sent again, instead of 3 s.

**Wrong guess.** The rule seemed to serve only keys. It also refused a presigned URL that had expired during a freeze, so the authorizer checks that expiry too, by the corrected clock.

## A frozen gateway that is its own holder

I assumed that the deadline covers a machine that is frozen with its clock, because a holder on another server judges it by a clock that kept running.
`TestFrozenServerAppliesNoWriteOfAnEndedSession` disproved that in 2 of 8 runs. For one key in `n` the gateway is the holder, and under a partition lock it commits without any earlier round.
It then applied a presigned PUT that was sent 4 s after the deletion of its role. The old rule could not have seen that freeze either. A signature in the header usually hides the bug,
because a signing time in the server's future forces a read.

| Option | Result |
|---|---|
| Read the key first | An index lookup, and possibly a seek, for 6% of all writes, which would move their p99 |
| Do so only for presigned and anonymous requests | The client chooses its signing time |
| Let the disks enforce the deadline | The holder's own disk has the frozen clock, and a recovery can choose its revision |
| **Ask two peers for a clock sample, and wait for the first echo** | Chosen: `quorum.Set.ConfirmClock`. The transport had that frame, so the previous release answers it |

It costs one round trip without a disk for one write in `n`, unless an echo has arrived since the request's last byte. The test then passed 10 of 10 runs.
`TestGatewayThatHoldsTheKeyHearsFromAPeerBeforeItTrustsAnAuthorization` is deterministic, and detects the mutation `clock-of-own-holder`.

**What remains.** A holder can stall between its check and its messages to the disks. That write had arrived while it was authorized, and a read of its key through another holder fences it.

## Tests

Two tests of freezes passed only through that rule, with a "newer" write that had the same time as the request. `TestWriteFromBeforeAFreezeIsRefused` now writes it after the freeze,
and `TestFreezeIsNotTakenForTheLeadOfAClientsClock` gets its first refusal from `MustBeFresh`. Both still detect their mutations.

New are `TestHolderEnforcesTheExpiryOfAnAuthorization`, `TestWriteThatMeetsAFreezeNeedsANewAuthorization`, the scenario above, and the mutations `authorization-at-commit` and `expiry-of-authorization`.
