# The layout as data

Status: current.

Placement was a formula of the server count, so going from 48 to 64 servers would have changed the set of 528 of 576 disks.

## What may change

| Option | Cost | Chosen |
|---|---|---|
| Sets change their servers, so any number of servers can be added | Every use of a set's server list becomes a read of a snapshot, and lock tables, pins and leases must survive a change of members | No |
| Sets are only added and retired; indexes and server IDs are never reused | A cluster grows by at least as many servers as a set has disks | Yes |

With the second, `quorum.Set` stays immutable. Following the layout took one append-only table of sets, one of peers, and an array type
that grows. The cost per request is a few atomic loads. All sets share one geometry, because codecs and the status assume that and
nothing asks for more.

## Epoch 1 is not stored

Writing the record at the first start would have needed format version 2, so older clusters needed a path without it anyway. A cluster that
never changes now does no layout I/O and sends no layout message. The price: after a power cut between the first update and its first copy
on a disk, nobody looks for the record. So the command waits for a local copy, and a server reads the record when a disk or the key table
names an epoch that no peer supplies.

The per-disk copy was first meant to be a state value in the log. That is circular: the layout says whether a server may open the disk.
It is a file. With 64 servers, 48 sets and all moves of that growth started, it has under 8 KiB, although the slot table has 65,536 entries.

## Shares

Largest remainders can give an old set one more slot when sets are added, and each move scans its source's whole index. Highest averages
(D'Hondt) cannot. In the property test, which adds and removes groups with disks of 1 to 30 TiB and starts moves in random order and
parts, the moved slots stay within one per set of the minimum. A capacity is measured again only at a change, and ignored unless it differs
by 5%, because some filesystems report a size that fluctuates.

## Racks

The first idea was to permute the servers and keep the old formula, whose sets are windows of 16 in a cyclic order. That gives no bound
for racks of unequal size. Dealing the disks, sorted by rack, to the sets in turn gives each set the ceiling of the rack's disks divided by
the set count, which is the lower bound. Without labels the same rule yields groups by stride, so there is one rule. Two benchmark scripts
had assumed that neighbouring servers share sets, and would have measured a milder fault without saying so.

## Key table

Its copies merge in any order, so a handover is a copy. The danger is a server with an older layout that revokes a key in the old sets
after the copy. Reading the layout record after each operation would close that, but logins would then depend on one set. The handover
writes its epoch into the old copies instead.

## Found on the way

- Full disks refused the layout record, so a full cluster could not have grown. The record and the key table now use the reserve.
- After any restart before its first sweep had ended, a disk was reported as overdue: the stored zero time came back with a location.
