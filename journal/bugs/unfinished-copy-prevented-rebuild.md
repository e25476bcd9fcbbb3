# An unfinished copy prevented a rebuild

Status: current.

**Found by** an independent model-run check, with the scenario `incomplete-copy-prevents-rebuild`: a disk failed between two runs of
`disk copy`, and its new filesystem stayed `unformatted`.

**Cause.** The files of the first run remained. A server does not format such a filesystem automatically, because it looks like a disk that has lost its identity.

**Fix.** The run that activates the other copies first deletes the unfinished ones. No other run does, so repeating the command on a machine in service deletes nothing.

**Test.** `TestActivationDeletesOnlyUnfinishedCopies`.

**Cost.** None.
