# Majority locks instead of a consensus log

Status: current.

## Problem

Each key must be linearizable, with conditional writes, while any server of its set is stalled. The requirements name refreshed
majority locks. This entry records what that choice costs and gains against the usual alternative, a Raft or Multi-Paxos log per set.
We did not build the alternative, so the comparison is an argument, not a measurement.

| | One log per set | Fenced locks per key |
|---|---|---|
| Hot manifests | All keys of a set pass through one leader | Keys spread over 16 holders, and each batches its own |
| A stalled server | If it leads, the whole set waits for an election | 1/16 of the keys take one lock round, about 0.3 s after the stall |
| Erasure coding | Entries are the same on all members; coded entries need a variant of the protocol | Each disk gets its own shard, and the quorums overlap in `k` disks |
| A slow hard disk | Must apply the log in order, so it lags on all keys | Misses single writes, and copies only the newest version |
| A disk that lost its state | Must be removed and added through membership changes | Catches up before it votes |
| A cold key | The leader has it | One lock round to 9 disks |
| Listing | One read at the leader | A merge of 5 scans |
| Deletion | The log orders it | A tombstone, and a purge protocol |

## What it really is

A lock with a fencing token that reports the newest version is the first phase of Paxos for one register, and a commit is the second.
The lease only avoids duelling proposers. So safety has the same basis as consensus, and the difference is the unit: a key
instead of a log.

## Choice

Locks. The last three rows are real costs, and most protocol faults so far were in purges and request lists, which a log would not need.
The first four matter more for 16-wide sets of hard disks. Libraries for Raft would not have helped with the hard parts here:
coded entries, and members that return with an old disk.
