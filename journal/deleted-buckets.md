# Removing the records of deleted buckets

Status: current.

## Problem

A deleted bucket kept its record, because its name's epochs must only increase: closed scopes, uploads and rules outlive it. Every ListBuckets transferred all those records.
After 20,000 deletions, listing one bucket took 60 ms instead of 1.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Disks omit the records from a scan | They still read them all. |
| Delete the record, and take the next epoch from the scopes | Needs every set. A set that was added later has no such scope. |
| An index of the existing buckets | An entry can outlive a failed request, so the listing must read each bucket as well. |
| **Move the record to another kind, which only CreateBucket reads** | Chosen. Disks skip runs of tombstones, and purge them. |

The first draft read the last epoch and then wrote the record if it was still absent. A creator that pauses in between cannot tell that another bucket came and went, and would use
its generation again, below the epoch of the closed scopes. It now first writes a placeholder, whose random revision the activation requires. 8726206 reads that as a deleted bucket.

## Result

Eight processes of two tmpfs disks on three cores of a busy machine, 16 clients, three alternating runs:

| | 8726206 | 1fbf9fa8 |
|---|---|---|
| Median ListBuckets after 3,000 deletions, ms | 23.0, 22.8, 18.7 | 1.1, 0.8, 1.3 |
| CreateBucket/s | 600, 516, 570 | 398, 381, 430 |
| DeleteBucket/s | 335, 326, 342 | 236, 272, 234 |

Both changes are about 30% slower on these two sets, for one and two more writes. With 36 sets the scopes should dominate; that was not measured.
Each deleted name still keeps one record and its scopes.
