# The installation failed in root's home directory

Status: current.

**Found by** the independent model-run check `operator`. `runuser -u skerry -- skerry disk format` failed with "permission denied" for `skerry-data/cluster.yaml`.

**Cause.** Any error other than absence counted as an existing development cluster.

**Fix.** That file is preferred only if its directory is known to exist.

**Test.** `TestDefaultConfigIgnoresAnUnsearchableWorkingDirectory` in `cmd/skerry`.

**Cost.** None.
