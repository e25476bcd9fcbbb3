# A power loss during recovery deleted the purge epoch

Status: current.

**Found by** the independent model-run check `space` (`power-loss-during-recovery-stops-set`). A power loss destroyed the last sector of each log. A second one
interrupted the start, and destroyed a sector of Pebble's manifest on 5 of 8 disks. All disks then stayed `joining`.

**Cause.** The first start stored in the catalog that entries were lost, but kept in memory that they were in the last group. The second start rebuilt the index, and
had to assume a lost removal of any age. It also skipped every state value of the log, as if each followed the loss. So five disks had records but no purge epoch.

**Fix.** The catalog stores the position up to which the log is intact. Only state values after it are skipped, and the purge epoch is deleted only if
there is no such position. Any older damage that a later start finds resets it. Lost container bytes and a corrupt state value had the same defect: neither
loses a removal, so they now keep the purge epoch beside a rebuild too.

**Tests.** `TestPowerLossDuringRecoveryKeepsRetainedState` cuts the power before each sync of a recovery. `TestOlderDamageAfterInterruptedRecoveryDeletesRetainedState`
checks the other direction.

**Cost.** One more field at the end of the catalog, from format version 4. The bug remains until the cluster is finalized.
