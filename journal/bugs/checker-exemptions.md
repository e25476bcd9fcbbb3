# The checkers accepted wrong histories

Status: current.

**Found by** a review of why the project's tests had missed three bugs that independent model-run checks found.

| Bug | What hid it | Rule now |
|---|---|---|
| [A retried completion applied twice](completion-receipts.md) | The simulation gave each attempt its own effect. `test/history` never repeated a completion. | All attempts for one upload are one write, from format version 4. |
| [Requests crossed the deletion of their bucket](requests-across-bucket-deletion.md) | The simulation kept only answered writes out of a recreated bucket, and had no uploads there. `test/history` had no bucket deletions. | A deletion bounds late writes as an overwrite does, and ends every earlier upload. |
| [A paused gateway applied a discarded write](late-writes-with-evidence.md) | Commit 8bedb7b exempted such a write from finality. | The exemption is removed. |

We expected that removal to make seeds stricter, but no schedule had ever passed its absent servers to the exemption. No seed had reached the bug.

Merged attempts have the latest of their time limits, so the simulation also checks the unmerged history, as before.

**Tests.** `TestCheckerAppliesARetriedCompletionOnce`, `TestCheckerSeparatesBucketGenerations` and their `TestCheckKey` counterparts in `test/history`
have histories that must be rejected. `TestRetriedCompletionsOfAKilledGatewayApplyOnce` uses real processes, and finds 7 to 10 of 32 completions applied twice by 071869f.

**Limits.** The random workload of `test/history` neither repeats completions nor deletes its bucket; only directed tests do.
