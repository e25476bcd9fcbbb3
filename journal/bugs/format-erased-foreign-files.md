# A format erased another program's files

Status: current.

**Found by** the independent model-run check `procedures`: `disk replace` deleted `index/GRCh38.fa.bwt` and exited with 0.

**Cause.** The check accepted the directories `log`, `index` and `extents` by their names alone. `init`, `disk format` and `disk copy` share it.

**Fix.** Every file below them must have a name that Skerry writes.

**Test.** `TestFormatDeletesOnlyTheFilesOfADisk`. It also fails if a disk gets a new kind of file that the pattern lacks.

**Cost.** The format lists the 19 directories first.
