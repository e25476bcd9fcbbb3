# Bucket policies without a new single point of failure

Status: current. It builds on [bucket-configuration.md](bucket-configuration.md) and [audit-and-policies.md](audit-and-policies.md).

## Problem

A bucket policy can deny, so every request must know that its bucket has none, or what it says, with knowledge that is under 3 s old. CORS and lifecycle rules
are stored in the set of the bucket's record, and requests do without them if that set has no quorum. A policy has to fail closed. Stored in the same way, it would break the promise
that a set without a quorum fails only its own keys, even for buckets without a policy.

The loss is not small. Five servers of one group take 12 of 36 sets with them. A third of the keys then fail, and with them a third of the buckets would: 56% of the requests instead of 33% (calculated).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| The document only, failing closed | The 56% above |
| Keep the last policy while its set is unreachable | A server cannot tell a set without a quorum from its own isolation, so a revocation would have no bound |
| A flag in every scope: "has never had a Deny" | Small, but the buckets with a Deny, which are the important ones, still lose everything |
| In the key table, which has three copies | 1 MiB for all buckets and keys, and the root key would no longer work without it |
| Only in the bucket record and its scopes | One record less, but the watcher would scan all buckets every 750 ms instead of those with documents |
| **The document, with a copy in the bucket record and so in every scope** | Read one, write all. Scopes already reach every set, also a new one, in the order of their epochs, and end with their bucket. |

A change applies when the document is written, and is acknowledged when all scopes have it. A read asks the document's set, and after 250 ms or a failure also scopes in a random order.
With the document's set detached, 100 lookups over 10 s in virtual time waited for 0 ms, because a bucket in use is read a second ahead. That needed one more change: a bucket without any
document had no cache entry, so nothing refreshed it while the watcher's table aged, and all of its requests would have waited together at 3 s.

The price is that a change during an outage gets 503, although it applies. Invalidating the copies first would make the outcome exact, but then nobody could withdraw a public grant while any set is down.
We prefer the withdrawal. The expiry of uploads completes such a change within 10 minutes. Until then, a read that falls back to exactly the set that missed it returns the last acknowledged policy.

The policy and the public access block are one record, so that the block's check and the write of a policy are one compare-and-swap.

## Requests that outlast their permission

A request records each permission that it obtained, with the policy under which it did. Before each write, before its response and twice a second, it fetches the cached policy, and evaluates
the permissions again only if that is another object. The age of the cache caps the write's deadline, which the holder enforces. One mechanism thus covers copy sources, each key of DeleteObjects, and downloads.

## Invented bucket names

The watcher's table answers for a name without documents, so that normally costs no read and no entry. While the watcher fails, an anonymous lookup of an unlisted name reads at 50 a second, and leaves an entry only
if it finds a document. Limiting only the creation of entries would not do: 65,000 cached names would each be read again every 2 s. The preflight of CORS had that hole, and now shares the limit.

## Where we differ from Amazon

| Rule | Reason |
|---|---|
| A session policy limits every grant | IAM exempts grants to the session's ARN and to `*`. The first version did too, and the independent table of cases showed that it breaks our promise that a credential never exceeds its session policy. |
| `RestrictPublicBuckets` denies all anonymous requests | Amazon calls a grant to `*` from 10.0.0.0/8 private. Behind a proxy that is not listed as trusted, every client has such an address. |
| A `read-write` key without a policy cannot change a policy | An upgrade would otherwise let every worker's key publish its bucket |
| `s3:if-none-match` is present only for `*` | Skerry also accepts an ETag there, and such a write overwrites. A Deny with `Null` would have protected nothing. |
| A missing key is 404 without `s3:ListBucket` | As for keys since the first release. Zarr reads a missing chunk as its fill value, and fails on 403. |
| A condition on `s3:prefix` may only name the permitted prefixes | A shorter prefix lists the excluded keys. A Deny with `StringNotLike` is now accepted, because it does protect. |
| Lifecycle rules obey the policy of their author | Conditions on the address or the transport were checked when the rules were stored, and count as they did then |

## The engine

Wildcards were compiled to regular expressions, one more for each action pattern, and a session policy is parsed on the request path. They are now matched directly; a seeded test compares both.
Three statements take 44 µs to parse and 0.6 µs to evaluate, in one run on a busy machine. Evaluation took 0.7 µs before, so it has gained nothing measurable.

The cost for `pipeline` is in [temporary-credentials.md](temporary-credentials.md). `FuzzParse` ran 1.1 million inputs in 90 s through the three parsers, and found nothing.

## Quotas

The watcher's table also carries the limits, which replaces each server's scan of all sets every 5 s: at 48 servers and 36 sets, 346 scans of a set per second become 48 (calculated).
A server in use now applies an unannounced limit within 3 s. The earlier objection was that a table can be older than the direct scan that `bucket quota` causes. The cache now keeps whichever began later.

Expiring grants in one record, instead of the coordinator, were not built. The tests require that writes into a bucket with a quota continue, and that the quota holds, while a set has had no quorum for 20 s and
all other servers restart (`TestQuotaHoldsAfterAllServersStartDuringAnOutage`). A grant that expires cannot be renewed if its record is in that set, and one that does not expire is today's ledger.
Three copies with a majority would pass only with three sets or more, and need the key table's handover, which costs most of the 400 lines again.

## A recreated bucket got the earlier one's policy

An independent tester paused one server while a public bucket was deleted and created again as a private one. For up to 2.2 s, that server then allowed anonymous reads and writes of the new bucket (4 of 4 runs).
That was within the bound of a revocation, but the new bucket had never granted anything. Comparing the generations would need the bucket's generation in every read's reply.
Instead, the record of a deleted bucket that may have had a policy prevents a new bucket of that name, and is removed only 3 s after the document. DeleteBucket waits for that, and so does
a CreateBucket that finds such a record. At first the record's copy of the policy was that sign. A review found that a change can fail before its copies, so a flag is now set before the first document.
