# A delayed abort discarded newer parts

Status: current.

**Found by** the independent model-run check `histories`. An AbortMultipartUpload that arrived 20 s late deleted a part that had been acknowledged meanwhile.

**Cause.** The abort had no rule for late requests. I had added one to DeleteBucket, which also discards parts, and overlooked this one.

**Fix.** An abort that is not fresh is compared with the upload's newest part.

**Test.** `TestDelayedAbortDiscardsNoLaterPart`.

**Cost.** One scan of the parts for such an abort. A client whose clock is wrong gets one 503.
