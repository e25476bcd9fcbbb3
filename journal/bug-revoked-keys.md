# Permissions that outlasted their key

Status: current. Partly open.

Found by the independent model-run check `permissions`, and by a model's review of the documented limits. Mostly, a key was checked once, before a wait.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A revoked admin key created another, with a body that arrived 30 s late | The lookup preceded the body | Buffer the body, and look the key up again | `TestCommandWhoseBodyFollowsTheRevocationIsRefused` |
| A PUT completed 10 s after the revocation | Only reads confirmed their key | Check after admission and after the body; cancel running requests | `TestUploadThatOutlastsItsKeyDoesNotApply`, `TestRevocationCancelsAWaitingRequest` |
| A revoked monitor key worked in a later outage | A quiet server never read the table again | Read it each second while it has a monitor key | `TestOutageDoesNotRestoreARevokedMonitorKey` |
| A revoked key's rule kept deleting | Rules had no author | A processing instruction in the stored document names it, and each batch checks it | `TestRulesEndWithTheirAccessKey` |
| An expiring admin key created permanent keys | No comparison | Refuse a later expiry | `TestNoKeyOutlastsTheKeyThatCreatesIt` |
| A presigned admin command accepted any body | Its signature omits the body | Refuse it | `TestPresignedCommandIsRefused` |

Open: failed logins have no limit, which matters for a weak, chosen root secret. We limited the root key's failures by address, except for addresses that had logged in.
The independent model-run check `requests` showed that after a restart, one client with an outdated secret then locked out the correct one, behind a proxy for everyone.
Any effective limit must also refuse or delay the correct secret, and no other admin key works without quorum, so we removed it (`TestWrongSecretsDoNotLockOutTheRootKey`).

That check also found `x-amz-expiration` for stopped rules. The headers now check the author too (`TestRulesOfARevokedKeyAreNotAnnounced`). `key revoke` does not name the affected buckets.

Costs: a transfer ends when its key expires. An upload that ends while the key table is unreadable gets 503. Replacing a key requires storing its lifecycle rules again.

Open: rules from before format version 4 have no author, and continue (`TestRulesNameTheirAuthorFromFormatVersion4`). Nothing stored names their key. We rejected
stopping all of them at the next revocation of any key: an unrelated revocation would then end the retention rules of every bucket.

We examined the failed logins again. A delay of only the failures limits nothing, because a guesser takes a missing prompt answer as the failure. Refusing a weak secret would stop existing clusters.
