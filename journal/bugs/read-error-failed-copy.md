# One read error failed `disk copy`

Status: current.

**Found by** a model's review of the known limits, and shown by the independent model-run check `moves` (`read-error-fails-disk-copy`).

**Causes.** Any read error ended the command, and so did a disk that went offline for a moment.

**Fix.** The source reads around bad sectors with the code that moves a log off flash, and sends bytes that fail their checksums. It first proves that the
device still reads other files. The copy [starts with a sweep](resumed-copy-kept-filled-sector.md). If a pass fails and the server's disks have changed their state, the
command selects them again and continues, up to five times.

**Failed attempts.** Salvaging alone did not pass the scenario, whose trigger also fails a write and so takes the disk offline briefly. The first guess
was that a sweep of the source caused that write. It did not, but the sweep stayed deferred, because it would double the reads of a failing disk.

**Tests.** `TestFileIsSentWithoutItsBadSectorUnlessTheDiskIsUnreadable`, `TestCopyOutlastsTheFailureOfADiskButNotEndlessFailures`.

**Cost.** The command now waits if its server runs without any disk in service. An unreadable inode or directory still fails it.
