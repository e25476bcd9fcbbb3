# A retired root key kept its lifecycle rules, and worked on a removed server

Status: current.

**Found by** the independent model-run check `backups` (`retired-root-key-rule-deletes-objects`, `removed-server-accepts-retired-root-key`).

**Causes.** Rules of a root key named no author. A server never compared its current root key with the revocations, and a rotation does not wait for a removed server that is unreachable.

**Fix.** From format version 4, such rules name a MAC of the root key's ID and secret, and run only while that key is valid. Each server reads the key table
at its start, until that succeeds, and rejects a revoked root key. A removed server looks its root key up like a stored key, because it may also have been cut off during the rotation.
Running requests of a previous root key are now canceled too.

We rejected a comparison of root keys in the handshake: a root key that is edited without a rotation would split the cluster.

**Tests.** `TestRootKeyIsNoAuthorAfterItsRetirement`, `TestServerThatMissedARotationRejectsItsRootKey`, `TestRemovedServerRejectsARetiredRootKey`.

**Cost.** One read at each start. The rules of a replaced root key must be stored again. A member with the old file accepts the old key until it can read the table, because the root key must work without quorum.
