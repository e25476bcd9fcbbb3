# A self-copy that changes the checksum of a hot key starved

Status: current. The bug remains beside constant multipart uploads or tag changes of the key.

**Found by** the independent model-run check `overwrites` (`checksum-change-of-hot-key-starves`). Beside 8 writers, such copies got 503.

**Cause.** They copy the data in a retry loop of their own, which did not [order a change before the overwrite](hot-key-metadata-changes.md) that erases it.

**Fix.** It does now, if the request's conditions hold for the version that it has copied.

**Open.** A copy of several parts changes the ETag. The overwrite may have had an `If-Match` of the old one, so the copy cannot precede it, and tries again.
A second error code for unconditional overwrites would narrow that further. It was not built.
The independent model-run check `swapwrites` showed that tag changes starve the copy too (`tag-changes-starve-checksum-change`). Keeping the copied data across such a conflict is left to try.

**Tests.** `TestChecksumChangeOfAHotKeySucceeds`, and the expected failure `TestChecksumChangeBesideConstantMultipartUploadsSucceeds`.

**Cost.** None beyond that of the rule.
