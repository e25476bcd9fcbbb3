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

Failed logins [have their own entry](bug-unlimited-logins.md).

The independent model-run check `requests` found `x-amz-expiration` for stopped rules. The headers now check the author too (`TestRulesOfARevokedKeyAreNotAnnounced`). `key revoke` does not name the affected buckets.

Costs: a transfer ends when its key expires. An upload that ends while the key table is unreadable gets 503. Replacing a key requires storing its lifecycle rules again.

Open: rules from before format version 4 have no author, and continue (`TestRulesNameTheirAuthorFromFormatVersion4`). Nothing stored names their key. We rejected
stopping all of them at the next revocation of any key: an unrelated revocation would then end the retention rules of every bucket.

**Their author cannot be known.** Before format version 4, PutBucketLifecycleConfiguration stores the document, the bucket's generation, a random revision and the times of the write. None depends on the access key.
Take two histories that differ only in whether key A or key B sent that request, and then revoke A. The records are the same in both, but the rules must stop in one and continue in the other. So no program that reads them is right in both.

| Other source | Why it does not decide |
|---|---|
| The key table: stop the rules once every key that could have stored them is gone | The root key is always such a key. A revoked key's permissions are not kept. |
| The audit log | It is optional, rotated, and outside the cluster's records |
| Storing the author at format version 3 too | It helps no rule that a released binary has stored |

What remains is a choice between two errors. Stopping all such rules at the finalization would end every bucket's retention rules, so they continue. The changelog tells operators to store them again, which records an author.
