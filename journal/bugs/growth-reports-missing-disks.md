# A growth reported missing disks in a healthy set

Status: current.

**Found by** the independent model-run check `console`: for one refresh, the Resizing panel said that a set needed a disk or lacked quorum.

**Cause.** The disks of a new set are blank in their first reports, and their peers learn otherwise only at the next poll. The mover displayed its first refusal.

**Fix.** The move waits as before, but a cause that follows from these reports is displayed only once it has outlasted their propagation.

**Test.** `TestGrowthOfAHealthyClusterReportsNoMissingDisk`.

**Cost.** A real cause of this kind appears 5 s later.
