# A shard that was stored again made the next power loss cost the purge epoch

Status: current.

**Found by** the independent model-run check `ledger`, as a lead: in random power losses, a disk that was not replaced logged `the log does not reproduce the index` and discarded its records.
On more than `m` disks at once, that stops the set. With a build that logged the cause, the same script showed it 5 times in 51 rounds on 4 disks.

**Causes.** Compaction cannot copy a removal whose key was put again, and then set `logIncomplete`. All 17 logged cases were extent shards that had been discarded and stored again at once,
which needs no damage. The flag made the next rebuild of the index delete the purge epoch, and a power loss that destroys a sector of Pebble's manifest causes such a rebuild.
The flag also lasted until all segments of its time happened to be compacted within one run. So it accumulated on the disks of a set, also from damaged entries and from release 071869f.

Our first suspect was a skipped entry of an interrupted group that compaction counts as dropped. The script showed no such case.

**Fix.** A marked version with its shard replaces all earlier entries up to its version in a replay, so its removal is not needed. Above an extent's shard there is only its quarantine,
which compaction now clears with an entry. In the remaining cases the disk rewrites its older segments in order, which ends the flag. That also covers flags that earlier releases have set.

**Tests.** `TestExtentThatIsStoredAfterItsRemovalKeepsTheLogComplete`, `TestVersionThatIsStoredAfterItsRemovalKeepsTheLogComplete`, `TestIdleDiskRewritesALogThatHasLostARemoval`.

**Cost.** One rewrite of the log, as maintenance I/O, after compaction has dropped a damaged entry. A restart before its end begins it again. It waits while the disk is full, or its oldest segment
is kept for lost shards. Until it ends, a loss of the index still costs that disk its records. No format changes.
