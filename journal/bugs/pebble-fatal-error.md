# A fatal error in Pebble blocked its caller

Status: current.

**Found by** a model-run review of this journal's known limits. The independent model-run check `swaps` could not trigger it: in Pebble 2.1.7, with write errors
concealed and no WAL, only a broken invariant reaches `Fatalf`.

**Cause.** `Fatalf` must not return, so it blocked, often with Pebble's mutex held. The disk could then neither close nor reopen.

**Fix.** It marks the index for a rebuild and panics, like any other state that requires a bug. `runtime.Goexit` would leave the mutex locked too.

**Test.** `TestFatalErrorPanicsAndRequestsRebuild`.

**Cost.** Such a bug restarts the server instead of stopping one disk until an operator does so.
