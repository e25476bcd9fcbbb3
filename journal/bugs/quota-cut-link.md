# One cut link doubled a quota

Status: current.

**Found by** the independent model-run check `accounts` (`cut-link-doubles-quota`). Two uploads of 90% were both stored.

**Cause.** A gateway that cannot reach the coordinator reserves at its successor, and the coordinator counts that gateway as idle. The upload was confirmed
only if the link failed after its reservation.

**Fix.** An upload of over 5 s is also confirmed if its gateway had skipped a coordinator. The first version confirmed shorter ones too. The independent model-run check `shares`
showed that a reboot of the coordinator then cut their rate from 274 to 40 a second (`absent-quota-coordinator-delays-uploads`).

**Rejected.** Confirming every upload would refuse one without any fault, whenever the gateways' own shares have taken the bucket slightly over its quota.

**Test.** `TestUploadThatItsCoordinatorCannotReachFailsOnlyIfItsSpaceIsTaken` and `TestShortUploadWaitsForNoMeasurementWhileTheCoordinatorIsStopped`.

**Cost.** While a bucket's coordinator is down, each such upload waits for one more measurement, at least 100 ms.
