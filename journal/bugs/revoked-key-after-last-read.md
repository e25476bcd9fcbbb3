# A paused gateway committed an upload after its key's revocation

Status: superseded by [the expiry of an authorization](../expiry-of-authorizations.md).

**Found by** the independent model-run check `swapwrites` (`revoked-key-commits-upload-after-pause`). Objects appeared 5 s after `key revoke` had returned.

**Cause.** The last check of the key follows the body. A stall between that check and the commit refused the write only within 4 s of the header, or from 10 s.

**Fix.** Those 4 s run from the last read of the body.

**Test.** `TestPauseAfterTheLastReadOfALongBodyIsAnEarlyStall`.

**Cost.** A long upload gets 503 if its gateway pauses for 3 s just before the commit, as a short one does.
