# A failed disk delayed garbage collection

Status: current.

**Found by** the independent model-run check `collection` (`failed-disk-delays-collection`): 22 to 40 of 247 MiB remained on the intact disks until the slow scan.

**Cause.** The collector of a key was chosen among the responsive servers, which include one whose disk has failed.

**Fix.** It is chosen among the disks that answer polls and have their records.

**Test.** `TestGarbageIsCollectedWithinAMinuteBesideAFailedDisk`.

**Cost.** None. Garbage from the first 5 s of a failure is still left to the scan.
