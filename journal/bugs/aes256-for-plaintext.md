# AES256 was reported for plaintext

Status: current.

**Found by** the independent model-run checks `permissions` and `procedures`. One server with `require_encryption` acknowledged AES256 uploads, which another
stored on an unconverted disk (`aes256-stored-in-plaintext`). After a conversion with flash, the replaced disks' directories there still held names and bodies (`conversion-leaves-plaintext-on-flash`).

**Cause.** A gateway took its own setting for a property of the cluster, and nothing examined the directories of replaced disks.

**Fix.** From format version 4, AES256 needs a confirmation: every member has the setting, no refused disk and no plaintext directory on flash. Each disk records it, and
a peer's record counts too, so only the first confirmation needs all members. The status names the directories.

| Rejected | Reason |
|---|---|
| Ask only the reachable servers | The absent one copies the object to its unencrypted disk when it returns |
| Peers adopt the setting | One early edit would take all unconverted disks offline |
| Delete the directories | They may belong to another server that shares the device, and their blocks would keep the plaintext |

**Tests.** `TestEncryptionIsReportedOnlyOnceNoServerCanStorePlaintext`, `TestPlaintextOnFlashKeepsAConversionUnfinished`, `TestEncryptionIsReportedThroughoutAnUpgrade`.

**Cost.** A new method and a state value. AES256 requests get 503 in a new cluster until each server has run once. For about a second after finalizing, responses to other requests lack the header.
The confirmation is never withdrawn, so it does not cover a server that later loses the setting and gets an old unencrypted disk back.
