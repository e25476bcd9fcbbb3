# One cache for bucket configurations

Status: current. It supersedes the CORS lookups of [bucket-rules.md](bucket-rules.md) and the expiration header of [large-counts.md](large-counts.md).

## Problem

CORS rules were read for every request with `Origin`. Lifecycle rules were cached for 5 minutes, and a change was announced. A bucket policy can use neither:
it is consulted by every request, and a removed grant must end within a bound, also on a server that missed the announcement. The access keys have such a bound, 3 s.

## Options

| Option | Result |
|---|---|
| Read each bucket in use again every 2 s | Built: it is the fallback. Costs servers × buckets, and a rarely used bucket waits for a round trip. |
| One record that lists recent changes, polled like the key table | The change and its entry are two writes. A failed write can become visible long after its entry was dropped, and 8726206 writes no entry. |
| All documents in one record, or in the scopes | Up to 576 KiB for each bucket, a migration, and for scopes a write to every set. |
| Every gateway scans the revisions | Exact, but again servers × buckets. |
| One server scans, and returns one digest | Any change makes every gateway read every bucket. A digest also misses a document that is written, cached and deleted between two scans. |
| **One server scans, and returns the groups of revisions whose digests differ** | Chosen. It needs no new record and no second write, and the watcher has no state that a failover loses. A bucket without documents is never read. |

Server CPU for one GET, in µs, from 500 buckets with CORS rules, chosen uniformly at 2,000 requests/s. Eight processes of two tmpfs disks shared three cores of a busy machine.
The runs alternated. The row without the watcher is commit 1fbf9fa8 with polls that always fail.

| | Without `Origin` | With `Origin` |
|---|---|---|
| 8726206 | 744, 769, 870 | 1,074, 1,093, 1,188 |
| Without the watcher | 1,045, 1,142, 1,101 | 996, 1,207, 1,139 |
| With the watcher | 829, 681, 769 | 866, 714, 746 |

So the bound alone would have cost every GET 40%, and with the watcher its cost is below the noise. The cluster without requests used 0.13, 0.12 and 0.21 cores while it polled,
against 0.13, 0.13 and 0.15. Nothing was measured on hard disks, or with more buckets. A scan that takes over 1.5 s is useless, and leaves the fallback.

## What equal revisions do not prove

A document applies to one generation of its bucket, and the scan does not see generations. Scanning the bucket records too would cost as much as a ListBuckets per scan. Instead,
CreateBucket deletes the documents of earlier generations before it activates the name. 8726206 does not, so revisions confirm a document only from format version 5.
Until then, buckets with documents use the fallback.

The scan needs every set. A table per set would keep the watcher useful during an outage, but has to follow slots that move. The fallback is correct, so this was not built.

## What stays outside

- Tags are in the bucket record. No request consults them, and Terraform reads them back at once.
- The quota's limit was meant to move here, and did not. Its enforcer orders the servers' lists by their times, and keeps one through an outage. A list that is 750 ms
  old, directly after the exact one that `bucket quota` causes, would restore the old limit for an interval. It has [moved since](bucket-policies.md#quotas).
- A deletion by a lifecycle rule, and the permission to tag an object into such a rule, read the stored document.

## A wrong turn

The first watcher shared its scan through `sync.OnceValues`. Its waiters block on a mutex, during which virtual time cannot advance, so the tests hung. It now uses a channel.
