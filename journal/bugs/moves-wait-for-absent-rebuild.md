# Moves and transcoding waited for a rebuild that did not exist

Status: current.

**Found by** the independent model-run checks `moves` and `collection`: after one server's outage, a healthy cluster neither grew nor transcoded.

**Cause.** A disk with far fewer extent bytes than the median counted as being rebuilt. In sets of 8 or more, extents that are written
during an outage omit the absent disk permanently.

**Fix.** A server reports a disk with a large repair backlog as rebuilding, in the existing field of its fault report. A disk with fewer
bytes counts as lost only while its server reports that, does not answer, or is too old to have the field.

**Tests.** `TestDiskWithFewerExtentBytesIsIncompleteOnlyIfItMayHaveABacklog`. `TestDiskReportsALargeBacklogUntilItIsRebuilt` covers a real rebuild.

**Cost.** Reads of extents also avoid a flash disk with such a backlog. A server of commit 071869f has the field but sets it only for a busy
hard disk, so until it is upgraded, its peers may overlook the extent phase of its rebuild.

## A restart hid a rebuild

**Found by** an independent model-run check of that fix: for about 7 s after a restart, a disk had not found its backlog again, and a move could start.

**Fix.** A disk that starts with an unfinished rebuild reports it until its inspection has reached the end. Its peers trust the absence of a report
only while the disk answers their polls. A move can still start in the 500 ms before the first report, and pauses at its next object.

**Test.** `TestRestartedDiskReportsItsRebuildBeforeItKnowsTheBacklog`.
