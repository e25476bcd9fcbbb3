# Disk: optional flash

Status: current.

At the peak load, commits take 90 of a hard disk's 106 seeks per second, and each lookup in an index that exceeds memory adds one.

## Choices

The alternatives were rejected by argument and not built.

| Question | Options | Choice |
|---|---|---|
| What flash holds | A second copy of the log's end; or the only one | The only one, in whole segments. A filesystem wrapper below encryption maps the paths, so recovery is unchanged |
| Binding | Set and position; the disk ID; a random name | A random name, recorded on the disk. The others would accept an earlier directory of the same disk |
| A missing directory | Continue without it; or stay closed | Stay closed until `skerry disk replace`. One wrong mount table on all servers would otherwise discard acknowledged writes everywhere |
| An accepted loss | Format the disk; or keep its older segments | Keep them. It is the existing case of a missing segment, and saves rebuilding the containers |
| The catalog | On flash; or on the disk | On the disk, for a few seeks per checkpoint. It then detects an older image of the flash directory |
| A replaced disk's directory | Delete; or keep | Keep and log it, since the disk may have been removed by mistake |

The test with real processes found that each `skerry disk replace` restarted the delay before a reopen. Repeating the command therefore kept it from
ever seeing the error that it waited for. It now reads the binding itself.

## Gain

`test/harddisk --flash /dev/shm` at e918c3e, without encryption, two runs of 30 s on a busy host. Flash had no delay. p99 in ms:

| Scenario | PUT | GET of an index | Range GET | `If-Match` | Write seeks/s | Disks busy | Rebuild, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cold` | 10, 8 | 27, 24 | 44, 35 | **1,196**, 9 | 0.8, 1.3 | 16%, 18% | |
| `fault` | 8, 10 | 85, 51 | **180**, 98 | 11, 10 | 3.8, 4.6 | 66%, 64% | 63, 64 |

Without flash, `cold` keeps the disks 90% busy. The stall of `If-Match` did not recur and is unexplained.

We expected the queueing model's 37 ms in the fault. Writes beat that, but range reads gain nothing: the median second of the second run had a worst p99 of 57 ms,
and four had 174 to 201 ms. Their cause was not traced.

On an 8-core machine, which this benchmark saturates, the worst p99 with and without flash was 51 and 154 ms for `cold`, and 182 and 221 ms
for `fault`, at 35 and 22 MB/s. Other machines of that size gave 59 and 71 ms for `cold` without flash, so these figures say little.

## Later findings

An independent check restored an older image of a hard disk beside its current flash. The index then listed shards that the containers lacked, and the state stayed
`healthy`. Flash now records the end of the disk's catalog, and such a disk stays closed.
The same check found that one bad sector in `log/flash` closed the disk for good; the directory is now found by its prefix.

## An image from after the last checkpoint

Such a disk has the right catalog. It can lack moved segments, which the catalog reveals, and container writes, which nothing did. Only the last option was built.

| Option | Result |
|---|---|
| A counter on both devices, raised by each container flush | One more seek per flush |
| Compare each container's size with the index | Misses preallocated space and shards that are written out of order |
| Verify all shards since the checkpoint | Up to 5 minutes of writes are read after every crash |
| Search the newest shard for blocks of zeros | The newest log entry need not be the newest write. Unencrypted zeros would be dropped on all disks after a power loss |
| **Log the checksums of each write on flash, and verify them backwards** | No seek while serving. A start without a rollback reads one write, or those that overlapped it |

Each entry has the log position from before its write began. One intact chunk thus proves every write that was logged below that position. Only a missing file,
a short file or a wrong checksum drops a shard. A read error does not, because it may be transient and on many disks. With real processes, three of three such rollbacks
were detected, and `skerry locate --verify` found every shard at the first `healthy`.

## `skerry disk copy`

Moving the files off flash before the last pass would have added a copy of the whole index to the time for which the disks are closed. The source instead lists both
devices as one directory and omits `log/flash`. A segment that moves between two passes is copied twice.

## What a commit on flash can wait for

The stall of `If-Match` above is still unexplained. Its raw report was not found, and this list comes from reading the code.

| Wait | Bound | Possible cause? |
|---|---|---|
| The hard disk's batch of uploads, for a record with extents | 80 ms; now removed with flash | No: manifests have no extents |
| The commit interval | 8 ms | No |
| A new segment, and the check of its path | Calls on flash only | No |
| A checkpoint, whose catalog is on the hard disk | Writes are refused after 131,072 more keys | No: the run wrote about 7,000 |

Each of these would also delay plain PUTs, whose p99 was 10 ms. A p99 of 1.2 s needs only 10 of the run's 1,000 conditional updates, which one stall
of about 3 s of the hottest key would give. That points to the key's holder or lock, not to the disk.
