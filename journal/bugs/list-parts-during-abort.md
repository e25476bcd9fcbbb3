# ListParts omitted parts

Status: current.

**Found by** the independent model-run check `swaps`: beside an abort, ListParts answered 200 with 0 to 19 of 20 parts.

**Cause.** It checked that the upload was open only before its scan, and the parts of an ended upload are deleted one by one.

**Fix.** It checks again after the scan. UploadPart, the completion and the expiry already did.

**Test.** `TestListPartsDuringAnAbortOmitsNoPart`.

**Cost.** Two more small reads for each ListParts.
