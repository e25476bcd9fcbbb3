# Finalizing an upgrade failed the uploads with AES256

Status: current. No release had the bug.

**Found by** the independent model-run check `rollbacks`. With flash and one failed disk, or if a server crashed as `finalize` returned, every PUT with `AES256` then got 503
(`finalize-beside-failed-disk-refuses-encrypted-uploads`, `crash-after-finalize-refuses-encrypted-uploads`).

**Cause.** From format version 4, `AES256` needs a confirmation by all members. The servers sought it only after the version had risen.

**Fix.** Each server obtains it before it activates that version. In a cluster with flash, `finalize` first refuses if an offline disk leaves it undecided, and changes nothing.

**Tests.** `TestEncryptionIsConfirmedWhenFinalizingReturns` and `TestFinalizingRefusesWhileAnOfflineDiskPreventsTheConfirmation`.

**Cost.** A cluster with flash and `require_encryption` must replace its failed disks before it finalizes.
