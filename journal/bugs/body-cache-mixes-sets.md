# The body cache returned another set's record

Status: current.

**Found by** the independent model-run check `uploads`: a revoked access key read an object.

**Cause.** The holder's cache of evicted bodies was indexed by name and version. The key table, a move's cursor and the
layout have the same name in several sets, and each set counts its own tokens. A server that held such a record in two sets
at equal versions answered with the body of the other set.

**Fix.** The set is part of the cache key. The gateway's value cache and the holder's key cache already had it.

**Test.** `TestBodyCacheReturnsTheWholeDataOfAVersionOrNothing` asks for each stored version in another set. Its bound on the hit
rate is unchanged, but applies to the mean of 12 caches: a single cache falls below it for some random hash seeds.

**Cost.** One byte per cached piece of 8 KiB.
