# A replaced or restored disk failed uploads

Status: current.

**Found by** the independent model-run checks `procedures` and `moves`.

**Symptoms.** For about a second after one disk of four was replaced or restored, PUTs got 503 "extent is durable on too few disks".

**Cause.** Such a disk stores shards before it has a current incarnation and purge epoch, but a confirmation does not count its reply.
The re-encoding chose the same disks again, and the commit gave up after `m` attempts.

**Fix.** A re-encoding omits the disks whose replies the confirmation did not count. Recording a failure for them would not work, because the next
shard that such a disk stores clears it.

**Test.** `TestReencodingOmitsDisksThatConfirmationDoesNotCount`.

**Cost.** Those uploads get fewer data shards, as during an outage.
