# A copy onto its own key lacked redundancy

Status: current.

**Found by** a model's review of the manual, which listed it as a limit, and shown by the independent model-run check `extents`.

**Symptoms.** With two disks gone, a copy of a large object onto itself got 200. After the loss of `m` more disks the object was unreadable.

**Cause.** The copy rewrote only the record. It skipped the confirmation, on the argument that the collector cannot remove referenced extents.
But the confirmation also counts their shards.

**Fix.** The copy confirms each extent in the set that stores it. If one has too few shards, it commits as an upload does, which re-encodes that
extent. The ETag and the part boundaries stay. A tag change still confirms nothing: it writes no data, and keeps the modification time.

The first version re-encoded after every conflict. In the independent model-run check `transfers`, concurrent tag changes made it store 9 to 12
copies and answer 503. The copies now outlast a conflict while the record has the same extents.

**Tests.** `TestCopyOntoItsSourceRestoresRedundancy` and `TestCopyOntoItsSourceReusesItsExtentsAfterAConflict`.

**Cost.** One round to the disks for each such copy of a large object, and a re-encoding while more disks are away than it has spare shards.
