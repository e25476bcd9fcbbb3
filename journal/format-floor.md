# Reading from format version 1, but operating only from 4

Status: current.

## Problem

Commit 8726206 could run a cluster at each of four format versions. That took 69 checks in 50 files of 28 packages, a second writer for shards,
log padding, the repair queue, extent lists and the key table, and several rules with two meanings, such as when a tag change is late.
Each redesign of the record layer would have had to keep all of them working. The data of all four releases must still open.

## Options

These were compared by counterexamples. Only the last of each table was built.

| How an older cluster reaches version 4 | Counterexample |
|---|---|
| The new binary raises whatever it opens | An operator begins the usual rolling upgrade. The first restart ends the rollback, and its handshake finalizes every peer of commit 8726206. |
| Only through commit 8726206 | The data of three releases would need a second binary to open. |
| A command raises `initial_format_version` in `cluster.yaml` | Restoring an old copy of the file undoes it. A finalized cluster still has 1 there, so the disks must be asked anyway. |
| A command converts all data offline | The outage grows with the data: counting 50 million records alone takes 13 hours on a hard disk, by calculation. |
| **A command raises each disk's `identity`; conversions stay in the background** | Chosen |

| How a server recognizes an older cluster | Counterexample |
|---|---|
| Any disk is older | A disk that was offline during finalizing returns. |
| All its disks are older | The only disk of a server is restored from an image, or `disk format` has made it at the initial version. |
| The gate starts at 4, and new disks get version 4 | A server with empty disks then tells the peers of an unfinalized cluster that it is finalized. |
| **It modifies nothing until the configuration, a disk or a peer shows cluster version 4** | Chosen |

So the gate still starts at the initial version, and announces only what it has seen. Two rules replace the 69 checks: `checkMigration` keeps all disks closed, and
`checkHello` refuses a connection unless one side knows version 4. Nothing else needs to ask, because a server without disks and peers can store nothing.
Each rule has a mutation. A new disk has disk version 4 and the known cluster version, so it is no evidence.

A server with an older disk exits after 5 s without evidence. One with only new disks waits, because it may be a replacement.

## What finalizing to version 4 did

| Step | After a migration |
|---|---|
| Raise both versions of each disk | One atomic replacement of `identity`. No step between the two is needed, because all servers are stopped. Opening an older disk raises it before any other write. |
| Require all members, and no old removed server | The command refuses while any configured peer port accepts a connection. That test works with commit 586ee3e too. |
| Confirm encryption at once | The background check of a new cluster does it, once all members have answered. The command keeps the refusal for an absent disk with flash. |
| Start counting usage, converting shard files, using flash and new data keys | All follow from the disk's version, and were already resumable. |
| Authors of lifecycle rules | Finalizing added none either. |
| Refuse tag changes that were signed before the gateway knew version 4 | Deleted, and then restored; see below. |

## What it costs

Before version 4, a tag change left no time. `GetRaiseAge` covered that for the 15 minutes in which an earlier signature stays valid, but
each restart of an upgraded cluster's server looked like finalizing, for ever, and refused tag changes from a clock that is behind.
Deleting it removed that known issue, but let a proxy that holds a tag change across the migration undo a newer one. A scenario of the review showed that, and only a step of the procedure prevented it.
A wrong answer is worse than a refusal that a retry overcomes, so the check is back, from the server's start. Storing the time of the migration would not cover a cluster that commit 8726206 has just finalized.

The simulation's upgrades now go from 4 to 5, so it no longer moves or damages extents of version 1. The archives test their reads, rebuilds and moves with real processes.

## Result

Commit fe24fdec removed 837 lines of production code and added 629, of which about 280 are the migration and its refusals, and most others are moved.
The design review had estimated a saving of 600. Most checks were one condition each, and the decoders and the converter stay.

## Wrong guesses

- **Replacing one small file always works.** The scenario `filled-by-previous-release` left four filesystems with 0 bytes, and the first migration failed on all.
  Taking space from the ballast failed too, because commit 071869f had already deleted it. Without space, the two copies in `identity` are now overwritten in place,
  one after the other. A returning disk had the same fault, since it is now raised before its recovery frees any space.
- **Removing the checks can come before the floor.** `ListQuotas` answered "none" below version 2, and its caller knew to wait. With only the caller's check gone,
  a starting server would have suspended the quotas. Both went in one commit.
- **The protocol argument of `ListResponsiveServers` had become dead code.** Three new messages needed it on the same day.

## The table of record kinds

Slot, scope, use of the reserve, usage and DeleteBucket each had their own switch on a record's kind, and a new kind silently got the defaults: no slot, so a move
missed it, and free use of the reserve. `recordname.kindTable` now has one row for each. Refusing an unlisted kind in `kv` was rejected, because that layer
and its tests treat names as opaque. Instead the constructors of names panic, and a test compares the declared kinds with the rows. Names from disks and peers are never refused.
