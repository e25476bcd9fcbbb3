# Moves and transcoding filled disks

Status: current.

**Found by** the independent model-run checks `moves` and `collection`: background copies made a set refuse writes.

**Causes.** A move asked one random disk of the destination for its free space, so a larger disk hid a full one. Transcoding reserved space
for its running copies, but not for the originals that await garbage collection. It also stored its position before it processed a page,
so a restart skipped the rest of that page.

**Fix.** A move asks every responsive disk. A transcoder counts the bytes that it has copied, and waits for the grace period before the
set's copies would take half of the free space. It stores its position after the page.

**Tests.** `TestNoMoveStartsToASetWithOneFullDisk` and `TestTranscodingOnSmallDisksWaitsForTheCollectionOfOriginals`.

**Cost.** Each check of a move sends one request per disk, and waits up to 1 s for a stalled one. An almost full set transcodes more slowly,
and an object needs twice the former free space.

## Disks of different sizes, and large objects

**Found by** an independent model-run check of that fix (`transcoding-fills-smaller-disks`): PUTs got 507. A transcoder measured only its own disk,
so the servers with larger disks filled the smaller ones. By reading, a move checked its destination only between objects.

**Fix.** The report in each poll of the catch-up has the disk's capacity and free space, and a transcoder needs its margin on all of them. A move cancels
the copy of an object at the next MiB once the destination reports a full disk.

**Tests.** `TestTranscodingLeavesTheSpaceOfSmallerDisksToClients`, `TestMoveStopsWithinAnObjectThatFillsItsDestination`.

**Cost.** Two optional protobuf fields, which earlier releases ignore. Their disks are not protected until they are upgraded.
