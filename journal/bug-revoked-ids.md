# Revoked keys filled the key table

Status: current. Partly open.

The independent model-run check `permissions` created and revoked keys until `key create` advised it to revoke unused keys. Each revoked ID keeps 22 bytes,
which counted against the 1 MiB for keys.

They no longer do (`TestRevokedIDsDoNotTakeTheSpaceOfValidKeys`). But the record has a limit too, so about 83,000 revocations still end the creation of keys, now with a true message.

We rejected dropping an ID once every copy has it, by reasoning. Each writer merges the whole table that it has read, so a paused one would restore the key.
A safe removal needs a generation number in the stored table, against which such a merge fails.
