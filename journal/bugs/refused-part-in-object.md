# A part that got 404 was in the object

Status: current.

**Found by** the independent model-run check `extents`, with an UploadPart beside a completion that named its ETag.

**Cause.** UploadPart checks its upload after it has written the part, and answered `NoSuchUpload` for a completed upload as for an aborted one.
The completion may have scanned the part by then, and a 4xx promises that nothing applied.

**Fix.** That case gets 503, which leaves the outcome open. The client's retry gets 404 before it writes anything.
My first fix kept 404 after an abort. The independent model-run check `histories` then saw such a part in ListParts, so every part that was written gets 503.

**Test.** `TestPartThatIsRefusedIsNotInTheObject` and `TestPartThatIsWrittenDuringAnAbortIsNotRefused`. `TestCompletionAndPartOverwriteNeverBothSucceed` now accepts either error for the loser.

**Cost.** One retry for a part that loses this race. The upload does not store its part list, so a part that was not included gets 503 too.
