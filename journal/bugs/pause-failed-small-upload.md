# A short pause of a gateway failed its slow small uploads

Status: current.

**Found by** the independent model-run check `swapwrites` (`pause-before-last-read-fails-small-upload`), after [the fix for streamed ones](resumed-gateway-uploads.md).

**Cause.** A small body is read before the check that refuses a request which has waited 4 s, so that check counted every stall since the header.

**Fix.** For a PUT or part, it counts only the time before the header and since the last read. The stall still ages the write, which then needs an unchanged key.
Other operations with a body keep the refusal.

**Test.** `TestOnlyAPauseOutsideItsBodyRefusesAnUploadBeforeItStarts`.

**Cost.** None.
