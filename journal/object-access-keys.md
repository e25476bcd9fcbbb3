# Storing and caching access keys

Status: current.

Every request needs a key. Revocation must reach a paused server, unknown IDs must not cause load, and
one set without quorum must not lock clients out.

| Option | Problem |
|---|---|
| One record per key, cached with a lifetime | Each unknown ID costs a quorum read. One lost set locks out its keys. |
| Broadcast revocations | A paused or partitioned server misses them, so a lifetime is needed anyway. |
| A table in every set, read from any | Revocation needs every set. |
| **One mergeable table in three sets, with majority reads and writes** | Chosen; the only one built. The table is limited to 1 MiB. |

Keys are immutable and revocation is permanent, so copies merge by union and need no leader. A lookup
loads an immutable snapshot: 115 ns and no allocation (`BenchmarkLookupKey`, one run on an overloaded
host). A snapshot's age counts from the start of its read, so a pause during the read cannot extend it.

A new key must work at once, so a miss has to wait for a fresh read. With rate limiting alone, each
unknown ID would hold a request for up to 100 ms, and get 503 instead of 403 without quorum. A 35-bit
MAC inside the ID rejects those locally. It is only a load filter: the signature authenticates.
