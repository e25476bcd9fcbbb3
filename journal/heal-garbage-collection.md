# Finding unreferenced extents

Status: current.

## Problem

An overwritten object should free its space in about a minute, on a disk with millions of extents. The change log names
the changed key, but the disk drops the old record at the commit mark, and with it the list of old extents.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Scan all extents continuously | The delay grows with the disk. At an assumed 20 µs for each of 10 million extents, one pass a minute needs three cores a disk. |
| The lock holder reports the record that it replaced | It would have to read a long layout on every overwrite, and a crash loses the report. |
| Each disk collects its own shard | Safe, but 16 rewrites of the live record for each extent. |
| Index extents by owner, and look up each changed key on one disk | Chosen. It costs one index row a shard, and two index seeks a changed key in the whole set. |

A scan of the same index, at 0.5% of the time, finds what crashes leave. So the collector stores nothing but that scan's position.

## What went wrong

- The first reference check took one owner a call. Replacing one 10,000-part object by another would have rewritten the new
  layout 10,000 times. It now takes up to 1,024 extents of one key.
- Giving a repaired shard its record's name as owner looked harmless. After a failed completion, an unmarked object record
  references extents that a part still owns, and a check of the object alone would remove them. The owner is copied from a peer.
- The proof of "unreferenced" rewrites the live record, which a full disk refused, so garbage from overwrites could keep a
  cluster full. `TestOverwrittenObjectIsCollectedOnFullDisks` showed it. Records with extents may now use the reserve. An
  inline record still may not.

## Result

In `test/healing`, in virtual time, extents of overwritten, deleted and aborted objects disappear from all disks between 29 s
and 60 s after the change, each by one collector. Two minutes after ten minutes of overwrites and deletes (1,200 operations,
64 KiB segments), each disk uses at most 1.3 times its encoded live data plus 512 KiB.
