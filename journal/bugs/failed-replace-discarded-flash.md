# A failed `disk replace` discarded intact flash

Status: current.

**Found by** the independent model-run check `swaps`. With flash not mounted, `disk replace` exited with 1. After the mount, the server deleted the intact
directory. Done on every server, that returned an older version of an object.

**Cause.** The disk recorded the loss and dropped its binding before it noticed that the configured directory was absent.

**Fix.** It first writes and deletes a file in that directory, which also covers a read-only or foreign-owned mount point.

**Test.** `TestFailedReplacementKeepsUnmountedFlash`.

**Cost.** None. If `flash` names a writable mount point itself, an unmounted device still looks like a new one, and the command succeeds.
