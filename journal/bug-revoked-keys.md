# Permissions that outlasted their key

Status: current.

Found by the independent model-run check `permissions`, and by a model's review of the documented limits. Mostly, a key was checked once, before a wait.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A revoked admin key created another, with a body that arrived 30 s late | The lookup preceded the body | Buffer the body, and look the key up again | `TestCommandWhoseBodyFollowsTheRevocationIsRefused` |
| A PUT completed 10 s after the revocation | Only reads confirmed their key | Check after admission and after the body; cancel running requests | `TestUploadThatOutlastsItsKeyDoesNotApply`, `TestRevocationCancelsAWaitingRequest` |
| A revoked monitor key worked in a later outage | A quiet server never read the table again | Read it each second while it has a monitor key | `TestOutageDoesNotRestoreARevokedMonitorKey` |
| A revoked key's rule kept deleting | Rules had no author | A processing instruction in the stored document names it, and each batch checks it | `TestRulesEndWithTheirAccessKey` |
| An expiring admin key created permanent keys | No comparison | Refuse a later expiry | `TestNoKeyOutlastsTheKeyThatCreatesIt` |
| A presigned admin command accepted any body | Its signature omits the body | Refuse it | `TestPresignedCommandIsRefused` |
| Secrets could be guessed at any rate | No limit | Limit the root key's failures by address | `TestGuessesOfTheRootSecretAreLimitedByAddress` |

We rejected a limit on the failures of stored keys: their secrets cannot be guessed, and anyone who had seen a presigned URL could lock its key out.
For a similar reason, an address that has logged in is exempt. Behind a proxy that is not in `audit.trusted_proxies`, all clients share one address.

Costs: a transfer ends when its key expires. An upload that ends while the key table is unreadable gets 503. Replacing a key requires storing its lifecycle rules again.
Rules of earlier releases have no author, and continue.
