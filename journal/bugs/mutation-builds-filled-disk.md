# The builds of the mutations filled the disk in CI

Status: superseded by [one build for all mutations](../ci-schedule.md).

**Found by** a CI run, which failed with `no space left on device` on a commit that had passed on the same machine.

**Cause.** Each of the 108 mutations recompiles every package that depends on the changed one, and Go keeps those results for five days. After two runs, its build cache had 69 GB.

**Fix.** Each mutation builds in a temporary cache, which links to the entries of the shared one and is deleted afterwards.

**Cost.** A repeated run on one machine compiles the mutations again.
