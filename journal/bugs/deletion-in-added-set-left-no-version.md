# A deletion in an added set left no version

Status: fixed. No release had versioning. It destroyed data in every geometry.

An added set gets a bucket's scope only with its first import or write, and a closed scope accepts tombstones. Only scopes tell disks and holders the bucket's versioning state.
So a gateway that had never written to the bucket, such as an added server, could delete an object from before versioning for good, while its slot was moving and before anything else of the bucket had arrived.
A key with a versioned head was safe, because its holder refuses an unversioned write.

No seed showed it, nor did the checks on real processes. There, the first import follows the start of the move within milliseconds, and gateways soon know the state.
With many buckets the window lasts until the mover reaches each of them. I found it while reading whether [the fix for high parity](high-parity-recovered-outdated-deletion.md) covers added sets.
`TestDeletionInAnAddedSetAddsAMarker` stops the movers, and lost the object on its first run.

| Option | Verdict |
|---|---|
| The gateway opens the scope before a deletion in a moving slot | It may have an older layout than the holder |
| The holder refuses a deletion unless its own disk has the scope | Deletions would fail while that disk is out of service |
| The source's disks add the state to their export of the key | Chosen. `V` replies include every finished change, and a change that begins later writes the added set's scope. It costs no round, and no byte in an unversioned bucket |

After the move, only a deletion of an absent key can meet a set without a scope. It lost nothing, but added no marker. Such a deletion already reads the bucket, and now uses the state that it finds there.

An independent, model-run review then found a second way. The first change of a bucket lists its sets, and stalls while a set joins and a move starts. A refused deletion leaves a lock whose export said `VersioningPreparing`.
The change ends without the added set, and the next deletion reuses that lock. So a deletion under that state now takes a new lock while its key is not imported (`TestDeletionAddsAMarkerAfterAChangeThatMissedAnAddedSet`).
Every other write has a live revision, which needs the scope. The first attempt took a new lock for all writes, so the ticket of an upload with extents never matched
(`TestUploadOfAMovingKeyCommitsAfterAnInterruptedChange`). By reading, a late deletion in that state still gets 503, which a retry overcomes.
