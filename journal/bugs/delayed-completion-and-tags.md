# A delayed completion or tag change undid a newer change

Status: current.

**Found by** the independent model-run check `retries`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A completion that was delayed by 20 s discarded a part that had been uploaded since. | It was compared only with the object that it replaces. | It is also compared with each part that it does not list. Comparing the listed ones would refuse every client whose clock is behind. | `TestDelayedCompletionDiscardsNoLaterPart` |
| A delayed tag change undid a newer one if `upgrade finalize` came between. | Version 3 refuses every late tag change, and version 4 compares it with a time that version 3 does not store. | It must also be newer than the moment at which its gateway learned of version 4. | `TestDelayedTagChangeUndoesNoChangeFromBeforeFormatVersion4` |

**Cost.** A server of an upgraded cluster learns its version at each start, so it refuses the late tag changes that were sent before that.
That is the expected failure `restart-of-upgraded-server-refuses-tag-changes`. A stored wall time of the upgrade would end it, but one wrong clock could then admit a late
change. A stored uptime is safe, and was not built: version 3 refused all these requests, and their retries succeed.
