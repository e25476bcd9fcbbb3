# Revoked keys filled the key table

Status: current.

The independent model-run check `permissions` created and revoked keys until `key create` advised it to revoke unused keys. Each revoked ID keeps 22 bytes,
which counted against the 1 MiB for keys.

They no longer do (`TestRevokedIDsDoNotTakeTheSpaceOfValidKeys`). But the record has a limit too, so about 83,000 revocations still ended the creation of keys.

**Wrong guess.** We first rejected dropping an ID once every copy has it. Each writer merged the whole table that it had read, so a paused one would restore the key,
and we expected to need a generation number in the stored table. The revision of a copy already serves as one, if the writer reads that copy before the others.

**Fix.** From format version 4, a creation in a full table writes the revocations to all copies, and then removes them. A writer reads the table between the read of each copy and its
compare-and-swap. Two other sources could restore a purged key: a server's previous snapshot, of which only revocations are now kept, and a handover that resumes after
its end, which the layout epoch in the purged copies stops.

**Tests.** `TestFullTablePurgesRevokedIDsOnceEveryCopyHasThem`, `TestPausedWriterRestoresNoPurgedKey`, `TestLateHandoverRestoresNoPurgedKey`,
`TestPurgeKeepsTheRevocationOfARootKey`, `TestPurgeNeedsFormatVersion4`.

**Cost.** One more read of the table for each copy that is written. The creation that purges needs all copies. Revoking a purged ID again reports an unknown key.
A key that is revoked and purged while its own `key create` is still paused can be written again by that command.
