# A retired root key worked until the second rolling restart

Status: current.

**Found by** a model's review of the journal's accepted limits, and confirmed by the independent model-run check `permissions`. After `secret retire`, every server
accepted the old root key until its next restart, and for good if its file was not replaced.

**Cause.** Root keys came only from the configuration, which a server reads at its start.

**Fix.** `secret retire` stores a revocation in the key table, and servers look the previous root key up like a stored key. The entry is an ordinary revoked ID, so the format is unchanged.
It is a hash of the ID and the secret, because an operator may reuse the ID. A message that drops the key from memory was rejected, because a restart with the old file would undo it.
So was accepting the key while the table is unreadable.
The independent model-run check `backups` found that `key list` still showed the key, and that `retire` called it revoked beside a server of 071869f, which ignores the entry.
The list now omits it, and `retire` refuses until that server is upgraded (scenario `retire-during-upgrade-keeps-root-key`).

**Tests.** `TestRetirementRevokesThePreviousRootKey` in `internal/object/access`, and `TestRootKeyRotation` in `test/compatibility`.

**Cost.** During a rotation only the new root key works without quorum. The command line therefore tries it first, which a server that has not restarted yet logs as a failed login.
The old key still works during the first rolling restart, while clients need it.
