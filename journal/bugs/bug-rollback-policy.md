# A rollback disabled an access key

Status: current.

The independent model-run check `procedures` created a key with `s3:PutEncryptionConfiguration` before finalizing, and rolled back. 0e13b4f could not load
the policy, and denied everything. The action had been added without a format version.

Below version 3, `key create` now refuses a pattern that matches only that action (`TestPolicyThatARollbackWouldDisableIsRefused`). Wider patterns still work.
