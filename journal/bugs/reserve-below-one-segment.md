# A reserve below one segment could not be regained

Status: current.

**Found by** the independent model-run check `space` (`scattered-deletions-exhaust-reserve`). Another program took the reserve, and then the released ballast.
Deletions in random order stopped after 1,282 of 10,000 objects, and after a restart no disk voted.

**Causes.** Segments are sized for the whole reserve, and compaction freed only whole segments. Scattered deletions left most of each segment live, so no copy fitted
into the remaining 2 MiB. A starting disk must store its membership and cursors, and those were refused together with the marks.

**Fix.** Compaction copies the tail of a segment whose copies do not fit, and truncates the file after the checkpoint. Each tail enlarges the space for the next.
Each run may also write 256 KiB of state values, marks and missed deletions beyond their classes. Clients' writes may not.

| Option | Result |
|---|---|
| Keep a segment's size of ballast until a start | Not built. The other program takes it after that start. Flash has no ballast, and a plain directory has 4 MiB |
| Punch holes into dead entries | Not built. Every reader of the log, also of earlier releases, would take the holes for damage, and entries below 4 KiB free nothing |
| Truncate tails | Chosen. The format is unchanged: a catalog could always list a segment as shorter than its file |

The first allowance covered every entry with the flag `Essential`. Clients' deletions have it too, so each restart would have given them the space of compaction.
The first tails had half the free space, and were copied without a gain until a compaction of the index had failed. Their index rows sometimes took the space of the deletions.

**Tests.** `TestScatteredDeletionsRegainSpaceOfLessThanOneSegment`, `TestExhaustedDiskStoresWhatItNeedsToVote`, `TestCompactionOfTailSurvivesEveryPowerLoss`,
`TestChangesOfCompactedTailStayReadable`, `TestReadDuringTruncationFollowsTheCopy`.

**Cost.** A read that overlaps a truncation is repeated at the copy, and can count one checksum error.

**Open.** Each copy adds an index row. If the index has no space for a compaction, the tombstones that fit must therefore make a larger share of the log garbage than the
index is of the log. A disk with millions of records on which another program leaves a few MiB cannot reach that share by scattered deletions, until that program frees space
(`TestScatteredDeletionsRegainSpaceOfLessThanTheIndex`). A rebuild of the index takes all such disks of a set offline for up to an hour. We allowed it for any log up to 4 GiB, and the test still failed:
the tombstones that fit make about 7% of its log garbage, and the rows of the copies take 15%. A fix needs copies that add no index row, which is another format.

`TestExt4FilledByAnotherProgramStartsInSubdirectory` failed once under load, when its fill also took the ballast that a measurement had just released. Its measurements now wait for the fill.
`scattered-deletions-exhaust-reserve` covers a program that takes the ballast.

A disk with flash needed [a further fix](flash-backlog-took-ballast.md).

**A regression, fixed.** The independent model-run check `tails` showed that the tails of an idle disk took its last 2 MiB (`idle-tail-compaction-consumes-reserve`). We first blamed tails without gain,
but requiring garbage in the segment changed nothing. A trace showed the cause: to keep a mark, compaction copied its whole record from outside the source, which no budget covered.
The copy then failed halfway and freed nothing. A disk that uses its reserve now copies only the mark (`TestExhaustedDiskCopiesAMarkWithoutItsShard`).
