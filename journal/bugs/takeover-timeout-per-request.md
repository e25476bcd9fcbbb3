# Retries never took over an often interrupted completion

Status: current.

**Found by** the independent model-run check `histories` (`retries-never-take-over-interrupted-completion`). After three interruptions, a client with a timeout of 6 s could neither complete nor abort its upload.

**Cause.** The wait before a takeover doubles each time, and each request began it anew.

**Fix.** It counts from the last change of the upload's record.

**Test.** `TestRetriesWithAShortTimeoutTakeOverAnOftenInterruptedCompletion`. The scenario had recognized an interrupted completion by the wait itself. It now retries every upload that three crashes left open.

**Cost.** A request that meets a slow completion takes it over up to one timeout sooner.
