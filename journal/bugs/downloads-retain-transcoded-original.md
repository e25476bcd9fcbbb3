# Downloads retained a transcoded original

Status: current.

**Found by** the independent model-run check `collection` (`downloads-retain-transcoded-original`): an object with overlapping downloads kept 1.83 times its space.
The original was freed at the first moment without a download.

**Cause.** The copy kept the object's data ID, which names the pin. The collector could not tell a download of the copy from one of the original.

**Fix.** From format version 4, each run of transcoding gives its copies a new data ID. It also copies the extents that cannot shrink but share the old ID, such as a small last part.
A partly transcoded object has several IDs, so downloads, moves and self-copies pin each, and transcoding recognizes an overwrite by the extent IDs.

| Rejected, not built | Why |
|---|---|
| Ignore the pins some time after the proof | It cuts a slow download of the original |
| Mark transcoded extents in their IDs, and pin them under another name | A mark that old IDs rarely match takes too many of their 64 random bits |

**Tests.** `TestOnlyEarlierDownloadsRetainATranscodedOriginal` and `TestProtectDownloadPinsEachDataIDOfItsRange`.

The scenario had become inconclusive: since [transcoding keeps half of the free space](moves-and-transcoding-fill-disks.md), its object of 96 MiB needed 270 MiB of the 159 MiB that were free.
It now has 32 MiB, and its set-up waits for the transcoder's second check too. It fails without the fix.

**Cost.** One extent that can shrink makes transcoding copy all extents with its data ID. A range that spans over two groups of 32 extents decodes the whole list once.
The garbage scan reads the extent list of a transcoded multipart object, because `MatchesPartCount` no longer applies to it.

**Remaining.** A crash between two batches that leaves only extents that cannot shrink keeps their data ID. A move also keeps it, but pins are per set.
