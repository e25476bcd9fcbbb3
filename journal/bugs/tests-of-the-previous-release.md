# No test used the previous release

Status: current.

**Found by** a review of what CI covers. No archive had format version 3, and the only rollback in CI was to a build of the same tree, which shares its decoders.

**Fix.** The binary of 071869f wrote a plain and an encrypted archive. `.ci/run` builds that commit and runs `TestRollbackToTheVersion3Release`. Neither showed a bug.

**Cost.** One more minute of CI. The encrypted archive has 1.1 MB, because the log's sector padding is encrypted too, so the limit on an archive's size rose from 0.5 to 1.25 MB.

## Later additions

| Step of `.ci/run` | Result before it was added |
|---|---|
| `scripts/simulate.sh mutate moves` | All 51 were detected, in about one core-hour. `healing-of-exported-extents` needed 61 seeds and got a directed test. The others needed at most 20. |
| `TestRebuild` of `test/transfer`, with little data | Passed |
| 40 seeds with hardware moves | All passed after the fix below |
| Six tests of `test/faults` on servers with the race detector | No race. Tests that inject faults build their own binary, so they are not among them. |

## Still outside CI

The two moves of `test/transfer` passed once, which does not show that they are stable. Each takes 80 core-seconds with little data.

## The simulation read a server's clock from outside

2 of the first 40 seeds with hardware moves failed, because a recovered server refused a PUT as late. The first guess was a freeze that the server assumed after its start.
A dump showed a stall of 16.9 hours, which was the server's clock skew. `Replicas.Status` had begun to read the `stall.Monitor`, and the injector
called it on the global clock. Any seed could meet that. The injector now calls it in the server's process.
