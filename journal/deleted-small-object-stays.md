# A deleted small object stays in the log

Status: current. Open.

**Found by** a model's review of the documented limits (`deleted-small-object-stays-on-disk`). No request can read it, and the manual promises no time limit.

**Cause.** A segment is compacted for its amount of garbage, not for the age of that garbage.

We changed no code. Both fixes that we examined, by reasoning, break a promise. Overwriting the entry in place writes one offset of an encrypted file twice, and can destroy its
neighbours in the sector at a power loss. A deadline for compaction rewrites a segment of 256 MiB for one entry, and so the whole log in each period under scattered deletions.
