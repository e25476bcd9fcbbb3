# A resumed disk copy kept a corrupt shard

Status: current.

**Found by** the independent model-run check `tails` (`resumed-copy-keeps-filled-sector`). A sector was unreadable in the first run of `disk copy`, the source restarted, and the
second run kept the file. The copy was `healthy` with a corrupt shard, and its object failed after an approved stop of another server.

**Cause.** The only record of the filled sector was a sweep request on the source, which ran and removed it after its restart. The request was also missing if the failing disk could not store it,
or if the sector first failed in the last pass, while the disk is closed.

**Fix.** The source records nothing. A disk whose identity comes from an image queues a sweep of itself, and then stores its ID as the state value `heal/swept-copy`.
A copy of a copy inherits another ID, and a disk that loses its state values sweeps again.

**Rejected.** Keeping the request until a start with another disk ID leaves the two other cases. Copying such a file in every pass lengthens the last one, during which the server is down.

**Test.** `TestEachCopyIsSweptOnce`. It replaces the assertion that a restarted source sweeps itself, which was the bug.

**Cost.** Every copied disk is read once more, paced like any sweep.
