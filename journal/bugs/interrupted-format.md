# An interrupted automatic format was never resumed

Status: current.

**Found by** the independent model-run check `swaps`: after SIGKILL during the format, the new disk stayed `unformatted` until `disk replace`.

**Cause.** The server took the format's own directories for other content.

**Fix.** A filesystem also counts as empty if it has only those directories, the catalog and the temporary identity. A disk that has lost its identity,
and an unfinished `disk copy`, have other files, and are still not formatted automatically. A marker file was therefore unnecessary.

**Tests.** `TestInterruptedFormatIsResumed`, `TestDiskThatLostItsIdentityIsNotFormattedAutomatically`.

**Cost.** None.
