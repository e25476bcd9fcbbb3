# Loads, hedges and the size of the holder's cache

Status: current. It replaces the penalties of [One seek for a cold small GET](small-object-bodies.md).

## Problems

- After one access key's burst on hard disks, a set did not recover. A cold read ran on its key's worker, without a context. It delayed that key's writes,
  outlived its client, and moved from one disk to four when it was late.
- An open console blocked all requests for 177 to 271 ms at a million cached keys, and a full cache cost seconds of CPU per garbage collection.
- A purge of 64,000 tombstones took the p99 from 13 to 471 ms, and a failover during a purge gave 503.

## Loads

A read now learns its version first, and loads the body afterwards under its own context and owner. That needs no lock, because versions are immutable.
Lock rounds no longer carry shards. A cold read at a substitute holder pays one more round trip for that, and no grant waits for a seek.

## Penalties

Servers used to avoid a disk after two lost races or one overdue read. They cannot tell a queue from a slow device, and avoiding a busy disk costs
4 seeks for a body and 12 for a range. Both penalties are gone; a disk's own server reports that it is slow. `TestLaggingPeers` passes unchanged.
Deferred writes are gone too, for which [two comparisons](overloaded-holders.md) had shown 10% and nothing.

We also removed the penalty for a slow index, and restored it: without it each scan waited 10 ms for a hung disk until the report arrived. It costs no seeks.

## The cache

| Option | Result |
|---|---|
| Shard the cache | Ends the blocking, but the collector still traces 3.6 million keys, and every disk has their locks |
| All bodies in an off-heap ring | A ring evicts hot entries too, and the library's smallest size would hide the misses of the hard-disk benchmark |
| **256 MiB of keys in a sharded LRU, and evicted bodies in a ring** | Bounds all three. A hit in the ring costs a lock round, but no seek |

At 32 MiB the ring kept only 43% of its size in bodies of 100 kB, since a body needs all its pieces. It is used from 128 MiB.

## Purges

A purge invalidates every lock of its set and forces a checkpoint, so smaller purges would be worse. Each disk spreads its phases instead.
A fixed rate failed both ways: 4,000 tombstones a second took 32 s, longer than the reproduction waits, and 32,000 gave a p99 of 623 and 688 ms on
4 cores of a busy host. A phase now pauses for nine times its own work, and no longer marks tombstones that are marked. We did not separate these two.

The 503 arose because a ticket began at the previous purge epoch, so after a purge the absent key's request list did not cover it. Concluding from the
tombstone age that the write cannot have been purged would make at-most-once depend on clocks. Tickets start at a recent token instead, where a wrong guess costs only a lock.
