# A write that got 499 applied

Status: current.

The independent model-run check `reports` half-closed its connections after a PUT, read status 499, and found the object overwritten.
No write with a 4xx may apply. The handler turned every server error of a canceled request into 499, assuming that nobody would read it.

The response now has 503 (`TestCanceledWriteGetsAServerError`). Metrics and the audit log keep 499, so that departed clients raise no alert. The fix has no cost.
