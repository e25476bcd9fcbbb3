# A completion got 412 because of its own object

Status: current.

**Found by** the independent model-run check `swapwrites` (`taken-over-completion-gets-412-for-its-own-object`). Its gateway paused, and a repetition took over and succeeded.

**Cause.** A holder answers a failed condition before it checks the write's ticket, so the takeover's fence went unnoticed. The conflict in reopening the upload, which shows the takeover, was ignored.

**Fix.** After a failed condition, that conflict repeats the completion, which then finds the result. Any other failure to reopen gives 503.

**Test.** `TestPausedCompletionFailsNoConditionBecauseOfItsRepetition`.

**Cost.** None.
