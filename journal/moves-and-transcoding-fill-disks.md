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

**Open.** A transcoder measures only its own disk, so the servers with larger disks can still fill a much smaller one.
