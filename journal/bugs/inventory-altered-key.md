# The inventory of MinIO altered the key `u/__XLDIR__`

Status: current.

**Found by** a model's reading of the manual, and confirmed with MinIO, which stores and serves that key but does not list it. The switch failed with 400 for `u//`.

**Cause.** MinIO stores `u/` as `u__XLDIR__`. The manual's command reversed that also where the suffix is a whole path component.

**Fix.** It leaves such a component unchanged.

**Test.** `TestMigrationOfAKeyThatEndsInMinIOsDirectorySuffix`.

**Cost.** None.
