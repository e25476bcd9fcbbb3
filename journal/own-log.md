# An own log, with Pebble only as its index

Status: current.

## Problem

Each of 576 disks stores records with shards of 0.25 to 32 KiB. A disk must acknowledge only what is durable, must notice when it has
lost something (it votes in quorums), and must fail without its server. The obvious design is one Pebble database per disk.

## Source of the numbers

They come from experiments on Pebble v2.1.7 that preceded Skerry's code, on a shared 32-vCPU KVM guest with one virtual ext4 disk and
8-41% steal time. Those programs are not in this repository, and the runs were not repeated for this entry, which was written afterwards.
The "log" in them is a bare group-commit log without an index, so it is a lower bound for ours. Compare ratios only.

## Options

CPU µs per synced put, 12 instances with 16 writers each, mean of two 2 s runs:

| Shard | File per object | Pebble | Pebble, separated values | Group-commit log |
|---|--:|--:|--:|--:|
| 0.5 KiB | 3,450 | 78 | 63 | 46 |
| 4 KiB | 3,970 | 168 | 131 | 60 |
| 32 KiB | 5,090 | 738 | 648 | 132 |

A file per object was out at once. Pebble also rewrote each byte 7.6 to 8.4 times, or 4.6 to 5.8 times with separated values (2.6 to 3.2
when tuned), and on a hard disk those rewrites compete with clients for seeks.

Speed did not decide it, however. With 576 instances and 0.5 KiB shards on that one device, Pebble reached 58,800 puts/s and the logs
56,800. Damage decided it. With one flipped byte, at 100 positions per case:

| Location | Pebble's behaviour |
|---|---|
| Last 32 KiB of the WAL | Opens, and silently lacks synced writes in 39-100% of trials |
| Earlier in the WAL | The same in up to 91%, with 32 KiB values |
| MANIFEST | Silently lacks up to 90% of the keys, in 86% of trials (7% after compactions) |
| Block of a separated value | `Get` returns an empty value and no error |

A disk that silently forgets a write answers "absent" with a full vote. Scanning the WAL and MANIFEST before opening did flag all 368
silent losses, so a guarded Pebble was possible. It would have kept the write amplification, and the remedy for a damaged table is to
excise its whole key range: 8% of the keys at the bottom level, 98% at level 0.

## Choice

Records and shards go into our own checksummed log, which is the only source of truth. Pebble maps keys to log positions and can be
rebuilt from the log. LIST needs an ordered index larger than memory, and writing that ourselves would have gained nothing.

One log per server instead of per disk was nine times faster on the shared device (529,000 puts/s). It was not an option: the
disks must fail independently.

## What it cost

- We own compaction and recovery. Both had counterexamples ([disk-recovery](disk-recovery.md)).
- Skerry's own benchmark, on tmpfs and so not comparable with the table, gives 6 to 33 µs per put and mark and a write amplification of
  1.3 to 1.5 ([disk-overlay](disk-overlay.md)).
- Pebble still needs containment. An injected I/O error in one of 12 instances let the other 11 continue in 8 of 22 cases; with a
  filesystem wrapper that discards writes after the first error, in all 22.
- The experiments ran on a virtual disk that hid seeks. They missed that an appending log also commits the filesystem's journal at each
  fsync, which doubles the seeks of a commit on XFS.
