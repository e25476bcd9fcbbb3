# The migration omitted keys that MinIO does not list

Status: current.

**Found by** the independent model-run check `procedures`. With the objects `p` and `p/q` in MinIO, the switch printed "All objects are equal." and exited with 0, and Skerry lacked `p/q`.
The manual had a command that finds such keys, but nothing noticed if it was skipped.

**Cause.** MinIO's walk of a disk does not descend into a directory that holds an object or a delete marker, and the script knew only the listed keys.

**Failed attempts,** with MinIO RELEASE.2025-01-20 on one drive and on an erasure set of four. A bucket with `p`, `p/q`, `p/r/s` and `p/z` was compared with one that has only `p`.

| Attempt | Result |
|---|---|
| 648 listings: ListObjects, ListObjectsV2 and ListObjectVersions, with 6 prefixes, 3 delimiters, 4 markers and 3 page sizes | They differ only if the request already names the hidden component: the prefix `p/r/`, or `p/q` with a page size of 1. A probe of `p/` for each object shows nothing. |
| The object count of the admin API | 4 on one drive, but 1 on the erasure set, so it omits them in every production cluster |
| A directory object `p/`, and then listings by the first character | It reveals them, but needs a write to the source and about a hundred listings for every object |
| The admin API's `inspect-data` with the pattern `**/xl.meta` | Its response grows with them. It is a support archive of the matching files of all drives, needs an admin key, and is encrypted with a cipher that Python lacks. |

**Fix.** A switch from MinIO is refused without `--inventory`, the keys that `find` reports on one disk of each erasure set. It copies or compares each key of the inventory that MinIO does not list.
It fails if a listed key is absent from the inventory, which exposes a forgotten set, a wrong directory and most outdated files.

**Tests.** `TestMigrationOfKeysThatMinIODoesNotList`, `TestSwitchFromMinIORequiresACompleteInventory`. The other tests and scenarios of the switch now run the manual's new step before it.

**Cost.** The migration needs a shell on MinIO's servers, and the writers stay stopped during the walk. Each delete marker costs three requests.
A disk that has missed only the write of a hidden key still goes unnoticed, unless the inventory includes another disk of its set.
