# Disk: destroyed sectors and retired keys

Status: current.

## A write that endangers acknowledged bytes

A drive writes whole sectors, and a power loss can leave one with neither its old nor its new content. Our crash images never did that.
With `faultfs.DestroySector`, the new test lost an acknowledged record in every layout that appends to its log.

| Write | Finding | Change |
|---|---|---|
| Append to the log | Rewrites the end of the previous group | Every group is padded |
| Pre-written segment | Was padded already | |
| Trimming a segment | A truncation within a block rewrites it | Rounded up to a block |
| Container | Shards start at blocks. Chunks share one, but only before their shard is committed | |
| Catalog, identity, layout | A new file and a rename | The copies in `identity` get separate sectors |
| Rewriting an index table | It is damaged on the medium already | |
| Pebble's manifest | An append, but to derived data | None. A destroyed sector costs a rebuild of that disk's index |

Padding the manifest would mean encoding Pebble's records again. We did not build that, because disks write their manifests at random times, and
rarely. Format version 1 has no padding entry, so it gets the mark of an absent key, which 586ee3e ignores.

A destroyed last group cannot be told from damage to an acknowledged one. So that disk still compares its records with its peers before it votes.

Padding costs 2 KiB per commit on average, until compaction removes it. We compared `pipeline` at 15,000/s on 16 servers with tmpfs, in three alternating
runs of 10 s. The host was overloaded, so rates and latencies mean nothing, and the CPU times only rule out a large cost.

| Server CPU per operation, µs | Parent | Commit |
|---|---|---|
| Padding (c170437) | 398; 399; 335 | 382; 365; 388 |
| The split into five packages (d69ec22) | 411; 369; 495 | 392; 380; 440 |

## What a rotation revokes

A rotation wrapped the same data key again and renamed the new `identity` over the old one, whose block ext4 kept. A copied disk shared its source's key for good.

| Option | Verdict |
|---|---|
| Update the two copies in place | Frees no block, but has no atomic path from the old layout of the file |
| Overwrite the old file through an open descriptor | A crash after the rename leaves it in a free block |
| **Keep a hard link until it is overwritten** | Built. After a crash the link may be the current file, so a start first replaces `identity` again |
| **Add a data key for new files** | Built, because no overwrite reaches an SSD's old pages or the source of a copy. Needs format version 3 |
| Encrypt all data again | Takes as long as a rebuild, which operators already have |

`disk copy` repeats no key stream: a start never appends to an existing segment, container or manifest.

## A lack of space that statfs does not show

Exhausted inodes, a user's quota, or another program between two measurements took a disk offline. Failed writes are now repeated like those that
lack a descriptor, and the disk counts as full until it can allocate a probe. Pebble's writes had to become positional, because a full filesystem takes a
part of one. `ENOSPC` from an fsync still takes the disk offline, since the kernel may have dropped the pages.
