# A hung disk blocked its server's other disks and its own replacement

Status: current.

**Found by** the independent model-run check `swaps`, with a frozen filesystem. Up to 4 of 5 intact disks were `failed`, and a new filesystem at the
hung disk's path got "lock held by current process".

**Cause.** Pebble's file lock holds a process-wide mutex during its system calls, and keeps a table of locked path names. By reading, the supervisor also
read the identity and wrote the layout without a timeout, so one hung read ended all supervision of that path.

**Fix.** Both the disk's and Pebble's lock are open file description locks, which need no shared state and still exclude older binaries. The supervisor
abandons a call after 20 s. The call's filesystem is pinned to the old directory, so it cannot modify a replacement when it resumes.

The table of names had also kept each retry from hanging in a thread of its own. The supervisor now makes no attempt while a call for the same directory is unfinished.

**Tests.** `TestHungDiskIsReplacedWithoutRestart`, which fails on the table that the mutex protects, and on the read.

**Cost.** None was measured.
