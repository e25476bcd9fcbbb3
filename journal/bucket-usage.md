# Bucket usage and quotas

Status: current for counting. Enforcing is superseded by [A coordinator for each quota](quota-coordinator.md).

A full scratch bucket could stop all other writes, and nothing showed which bucket held the space. The rejected options
failed on counterexamples or estimates; none was built.

## Counting

| Option | Result |
|---|---|
| A periodic scan | Reads about 6 GB of index a set at 50 million records, so it is hours out of date. |
| Gateways or holders add deltas to a counter record | Each crash and each unanswered write leaves a permanent error, which needs the scan as well. |
| **Each disk counts in its checkpoint** | Chosen. The checkpoint already reads the row that it replaces, so this adds no I/O. The counters are in the same batch as the rows, and crashes, rollbacks and rebuilds need no further code. |

A checkpoint is up to 40 s old on a hard disk. Forcing one per query would cost about ten seeks a set, so a query instead
looks up the keys that have changed since. The result is reused for 20 times as long as it took to compute.

An existing index is counted behind a cursor, a part in each checkpoint. Changes count only below the cursor.

## Enforcing

An exact quota needs a reservation in one place, which adds a round to every write and makes a bucket depend on one set.
Each gateway instead uses a periodic measurement plus its own admitted bytes. That sum overlooks overwrites and deletions,
so a gateway measures again before it refuses. Those waiting requests hold admission slots: without a bound on them, a
full bucket would have delayed all other buckets, which is the failure that quotas are meant to prevent.

## Not measured

The CPU cost under `pipeline` has not been measured. It consists of decoding two record headers per changed key in each
checkpoint, one scan of the quota records per server every 5 s and, only while a quota exists, the lookups of changed keys.
