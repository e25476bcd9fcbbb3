# No test used the previous release

Status: current.

**Found by** a review of what CI covers. No archive had format version 3, and the only rollback in CI was to a build of the same tree, which shares its decoders.

**Fix.** The binary of 071869f wrote a plain and an encrypted archive. `.ci/run` builds that commit and runs `TestRollbackToTheVersion3Release`. Neither showed a bug.

**Cost.** One more minute of CI. The encrypted archive has 1.1 MB, because the log's sector padding is encrypted too, so the limit on an archive's size rose from 0.5 to 1.25 MB.

## Still outside CI

`scripts/simulate.sh mutate moves`, `test/transfer` and servers with the race detector would each lengthen a run that is already too long.
Four tests of `test/faults` ran once with `SKERRY_TEST_BINARY` set to a build with `-race`, and no server reported a race: growth and retirement under faults,
retried completions, manifest increments, and overwrites during downloads. Tests that inject faults build their own binary, which ignores that variable.
