# Two ways to delete against a policy

Status: current.

Found by the independent model-run check `permissions`.

A key that could only tag added the tag of a disabled rule, and the object expired once the rule was enabled. The check skipped disabled rules,
and no longer does (`TestTagOfADisabledRuleIsAnExpiryTag`).

A key of 0e13b4f with `Deny s3:Delete*` on only a bucket still deleted its objects, because only `key create` checked for that mistake.
Such a stored Deny now covers DeleteObject in that bucket (`TestStoredDenyOnABucketPreventsDeletions`), and `key list` names the key.
We did not extend its other actions: `Deny s3:Put*` on a bucket is a valid way to protect its configuration, and an upgrade would have stopped every upload.

Cost: a key whose author meant to deny only DeleteBucket must be replaced before it can delete objects again.
