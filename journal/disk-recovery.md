# Disk: compaction, index rebuilds and damage

Status: current.

These choices came from counterexamples, not timings.

**The change log must outlive compaction.** Trimming it at each deleted segment would force full comparisons after seconds of
overwrites. Reporting relocations as changes is wrong: a reader that catches up to a fixed head misses an entry that moved
behind that head. Chosen: compaction archives the still-current changes in the index under their original positions.

**A compacted log must reproduce the index.** A removal in a deleted segment would let a dead put in an older segment return, and
a mark could be lost. Treating each index rebuild as a loss is safe, but turns one flipped index byte into a resynchronization.
Chosen: copy removals until they reach the oldest segment, and relocate a record whose only mark is about to be deleted. Where
that is impossible, a catalog flag makes the next rebuild count as a loss.

**Silent MANIFEST loss.** Instead of parsing the MANIFEST, the index stores its log position and the catalog, written afterwards,
stores it too. An index behind the catalog is rebuilt.

**Torn tail or damage.** An invalid entry is torn only if no later group exists and it is truncated or has a zeroed sector. So
a flipped bit in the last acknowledged group is damage, not a rollback.

**Failures found.** `TestModel` fails the device at a random system call, drops random unsynced blocks, and crashes again during
recovery. In 2 of 300 seeds the index was needlessly rebuilt: Pebble's marker file survived without the directory entry of its new
MANIFEST. The wrapper now syncs the directory between them. On a full ext4 loop file, DELETE was refused after the ballast had
been freed, because free space had been measured before that.

**Known limits.** An index rebuild reads the whole log, shards included, before Open returns.
`disk-damage.md` covers unreadable sectors.
