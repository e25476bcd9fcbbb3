# A re-encoding truncated its extent

Status: current.

**Found by** a model's design review, and shown on real processes by the independent model-run checks `uploads`, `disks` and `collection`.

**Symptoms.** A server was killed while stalled uploads held most stripe buffers. A PUT of 32 MiB got 200 and kept 11.75 MiB. A move did the same
to an intact object. Ranges after the gap returned 206 with wrong bytes, and the state was `healthy`.

**Cause.** `writeExtent` ends an extent early, without an error, when a stripe gets no buffer. `Write` called it until the body ended, but the
re-encoding called it once. Nothing compared the sizes of the extents with that of their record.

**Fix.**

- A re-encoding writes extents until its source ends.
- `WriteObject`, through which every object and part is committed, refuses a record whose sizes differ. A move therefore keeps its source.
- Such a record fails every read and copy. It does not show which extent is short, so no later offset can be trusted.
- The sweep lists it as unrepairable, `locate` exits with 1, and a completion answers `InvalidPart`.

Only the first disk of a set lists it. With all of them, `status` would count one object 16 times, and call the set unavailable once a server was away.
The mismatch is not an error of the extent map, because the collector and a rebuild must still see the remaining extents.

**Tests.** `TestWriteKeepsAllBytesOfAReencodedExtentThatEndsEarly`, `TestReencodeKeepsAllBytesOfACopyThatEndsEarly`,
`TestPutThatLosesTwoServersBesidePausedUploadsIsComplete`, `TestCommitRefusesExtentsThatLackBytesOfTheObject`,
`TestTruncatedObjectIsReportedAndNeverRead` and `TestCompletionRefusesATruncatedPart`.

**Cost.** Each GET and commit of a large object decodes up to 32 more extents. The intact start of a truncated object is no longer readable, and the
object keeps its set from retiring until it is replaced or deleted.
