# A small upload that paused across a move was refused as late

Status: current.

**Found by** the independent model-run check `overwrites` (`growth-refuses-small-streamed-upload`). A PUT of 60 KiB to a new key got 503 if its body paused repeatedly while a move ended.

**Cause.** [The watch of the key](slow-upload-of-new-key.md) began with the write, and a body of up to 128 KiB is read before that. A small part had the same gap.

**Fix.** The gateway watches the key while it reads such a body, and the write inherits what the reads have shown.

**Wrong guess.** The first test passed without the inheritance: the holder had cached the lock of the watch's read, and with it the earlier estimate. The test now pauses each server in turn.

**Test.** `TestBodyThatIsReadBeforeItsUploadBeginsIsLateAfterAMoveOnlyIfItsKeyWasDeleted`.

**Cost.** One more timer and context for each small PUT or part, and a read if its body takes over 1 s.
