# A hung disk stalled `disk copy`

Status: current.

**Found by** the independent model-run check `tails` (`hung-disk-stalls-copy`). The server took the disk offline after 20 s, but the command waited for its read without end.

**Cause.** The disks in service were compared only between passes. The passes after the drain had no such comparison at all, so a failure there ended the command, and a hang left the server drained.

**Fix.** A pass over open disks is canceled when the status, polled every 5 s, shows that one of them has failed. No status covers closed disks, so the last pass is canceled after
two minutes without a copied byte. After either, or an error in the last pass, the command cancels its drain and selects the disks again, up to five times.

**Rejected.** A timeout for the passes over open disks would also end a copy that is throttled.

**Test.** `TestCopyContinuesWithoutADiskThatHangsOrFailsInAnyPass`.

**Cost.** One status request every 5 s. The files that were in transit are copied again.
