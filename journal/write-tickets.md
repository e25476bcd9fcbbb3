# Tickets as token ranges

Status: current.

## Problem

A ticket named one token, so a write needed a round trip to learn it, unless the gateway had used the key in the last 2 s. New keys
had a special ticket without a token, valid until the next purge. Three faults came from that design:

- Resolution compared `max(token, purge epoch)` with the start of the request list. With an epoch above the token, an applied write
  could be reported as not applied, and be sent again.
- A purge took the newest token as its epoch, and an absent key's list starts at the epoch. Every creation that overlapped a purge
  had an unknown outcome: 503 for unrelated keys.
- An overwrite without a cached ticket sent its body twice, and a DELETE took two forwards after its bucket lookup.

## Choice

A ticket is a range that ends 65,536 locks above the highest token that the gateway knows. Resolving a write moves the key's token
above the range. That is the same argument as before, without the round trip and without the special case. The purge epoch is
the lowest value above the purged tokens.

The cost: a holder may now take a new lock for a delayed write, which the old rule forbade. If the gateway has resolved the write,
its ticket forbids it. If the gateway or client has left, the deadline on the holder's clock does ([late writes](late-writes.md)).
That deadline was already needed for a holder that kept its token.

## Measured

48 four-core machines, `pipeline` at 40,000/s, single runs of 15 to 20 s, one generator of six. Medians in ms; the p99 of these runs
varied more between equal runs than between variants.

| | Without | With |
|---|--:|--:|
| DELETE in one forward, without a bucket lookup | 44 (message model of the old pattern) | 24 |
| Range read beside its record (without: also 4 Go processors instead of 16, which cost GET 4 ms) | 34 | 19 |
| Four commits of a key in flight instead of one: manifest PUT | 30 | 26 |
| One spare reporter and one spare grantor: PUT of a new key; GET | 39; 20 | 40; 25 |

Spare grantors were not kept.

## A failed write in a re-created bucket

An isolated holder stores a write on its own disk only. The bucket is deleted and created again, the holder returns, and recovery
chooses the version because it decodes. Preferring to skip versions that more than `m` disks lack does not help: catch-up copies an
unmarked version to every disk. The scope now records a token, below which unmarked live versions are discarded. Setting it at
every reopening would lose data, since an aborted deletion reopens a scope that has committed, unmarked versions.

## Not built

A new key in one round became a [speculative write](lock-granularity.md).
Validation from the gateway and reads under a timed lease were not built either: the message model shows
the first to be slower, because it spreads packets over all servers, and the second gives a stale read under a frozen clock.
