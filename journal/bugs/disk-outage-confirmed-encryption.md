# A disk outage confirmed encryption although flash held plaintext

Status: current.

**Found by** the independent model-run check `accounts` (`disk-outage-confirms-encryption`). After a disk had been offline for 4 s, `AES256` was accepted and reported for good.

**Cause.** Only an open disk examines its flash. One in any other state than `opening` counted as free of plaintext.

**Fix.** On a server with flash, a disk that is not open leaves the question undecided.

**Test.** `TestOfflineDiskDoesNotHideThePlaintextOnItsFlash`.

**Cost.** If a cluster with flash has a failed disk before its first confirmation, requests with `AES256` get 503 until that disk is replaced. [`finalize` refuses](finalize-failed-encrypted-uploads.md) in that state.
