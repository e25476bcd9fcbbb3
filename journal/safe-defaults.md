# Two defaults that needed a caveat

Status: current.

**`s3.drain_delay` was 0 s,** while the shipped HAProxy needs 2 s. Without the manual's setting, a restart aborted downloads. The default is now 2 s, and an explicit `0s` still disables it.

| Option for keeping tests and `skerry dev` fast | Why not |
|---|---|
| 0 s for loopback hosts | A rehearsal behind a local HAProxy would differ from production. |
| Wait only if a load balancer has polled recently | Any client that waits for readiness looks like one. |
| `init` writes the value | Existing clusters would keep 0 s. |
| **A hidden flag that only `skerry dev` and the test harnesses pass** | Chosen. `TestRollingRestartInterruptsNoSamtoolsStream` runs without it. |

**`disk format`, `disk replace` and `disk copy` wrote to an unmounted mount point,** and so to the system disk. The manual told the operator to check. They now refuse a path of a real host that is on
its parent's filesystem, unless `--allow-directories` is given. A cluster on loopback hosts consists of directories, so it needs no flag.

A field in `cluster.yaml` was rejected: the previous release refuses unknown fields, which would prevent a rollback, and the permission would stay in force at every later replacement.
The flag of `disk replace` travels as a method of its own, so an old gateway or command can never skip the check of a new server.
