# Disk: bad sectors, lost entries and exhausted resources

Status: current.

These choices came from directed tests and counterexamples.

## Which state survives a lost log entry

One flipped bit in a replayed header deleted all state values. After any purge, a disk without its purge epoch must discard its records,
so one bit cost the rebuild of all of them.

| Option | Result |
|---|---|
| Keep the newest readable membership value | Wrong. The epoch asserts that the disk holds the purged tombstones. If the lost entry was one of them, the disk keeps the version below it, its peers have purged the tombstone, and the comparison spreads the deleted object |
| Store the epoch in a file of its own | Wrong for the same reason |
| **Keep the newest value that no lost entry precedes** | Chosen. The state is then that of a rollback to the lost entry, which the protocol already tolerates. Later records are kept; they only save copying |

The value is also stored in the index, so damage to its own entry loses nothing, and the first phase of a purge ends with a checkpoint, so
no replayed entry precedes the epoch. A lost removal in the replayed part only restores a tombstone, as an interrupted purge does.

One case keeps the old behaviour. If the index is rebuilt from a damaged log, the lost entry can be a removal whose tombstone was compacted
while an older put was not. The order of a compacted log says nothing about age, so the epoch is deleted. That takes two faults, or the
loss of a whole segment or of the catalog.

Deleting it is the safe choice. The disk is then below the set's floor, so it does not vote, and it discards its records only after a sufficient round of
current peers. It counts as one replaced disk that keeps its extents. `TestIndexRebuiltFromDamagedLogDoesNotRestorePurgedObject` checks that.

## A bad sector in the index

It used to take the disk offline for a replay of the whole log. Rebuilding only one table needs the same replay, because the log is not
ordered by key. But the index is normally in the page cache, where lookups never meet the sector, and the sweep's direct read finds it first. The sweep now
validates the cached table and writes it over itself. The ciphertext is identical, so that is safe for counter mode, readers and crashes. A copy under a
new inode would leave Pebble's open descriptor on the bad sector. A damaged block that is not cached still costs the whole rebuild.

## Unreadable sectors

A scan that fails reads its window again block by block, and substitutes `0xff` for unreadable blocks. Zeros would look like a torn write.
Counting consecutive errors cannot tell a dead device from one bad sector that is read repeatedly, so every eighth error now reads
`identity` with `O_DIRECT`, and only a failure of that takes the disk offline.

The keys in a lost block are known only to the index. The compaction of a damaged segment therefore scans the index once and reports them.

**Wrong first attempt** (266b448): that compaction deleted the segment at once and left placeholders for the lost shards. An existing test
then failed all log reads of most disks of a set for 2 s, and 64 objects were destroyed although no byte had been. A read error or a wrong byte can
be transient and correlated. Since 414a7f0 a segment stays until each of its live shards has been copied, repaired or superseded. The cost
is that an unrepairable object keeps one segment, whose compaction is retried with a backoff of up to 6 hours. Recovery cannot wait like
that, so it skips a block only if it fails before and after successful reads of `identity` and of another block of the log.

An unreadable sector in the index still closes the disk once, for a rebuild of the index from the log. Pebble cannot drop one block.

## Change log pages

After a compaction the log ends with hundreds of megabytes of relocations, which are no changes. A page of 1,024 changes scanned all of
them, exceeded the peer's timeout and was repeated: 257 GB of reads for a 369 MiB log. A page now ends after 4 MiB, and with its request.

## Descriptors and kernel memory

Every error of a critical call took the disk offline, including `EMFILE` in the health check. Such calls now wait and repeat, and requests
get "busy". A failed sync is never repeated, whatever its error. To keep GET and DELETE working, read handles stay open (they were
closed every second), new segments and index tables are opened ahead of their first read, and the active segment grows past its size.

The first test with `ENOMEM` on reads never ended: Pebble repeats the loading of table statistics without a delay. The wrapper now
sleeps 5 ms after such an error.

## The duration of an index rebuild

`BenchmarkIndexRebuild` on tmpfs, one run each. The host had a load average above 200, so only the CPU time and the bytes mean anything.

| Records | CPU per record | Bytes written per record |
|--:|--:|--:|
| 2 million | 13.4 µs | 196 |
| 10 million | 17.1 µs | 541 |

50 million were not run. Extrapolated, they take 21 µs and 900 bytes each. Reading the log and indexing it alternate, so overlapping them could save a third
of the hour. That was not built: meanwhile the set only lacks one disk, as during a reboot.
