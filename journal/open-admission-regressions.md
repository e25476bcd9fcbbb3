# Three regressions of the fixes for admission and quotas

Status: current. The bugs are open, and no fix was built. Each fix stays, because the bug that it removed was worse.

**Found by** the independent model-run check `shares`. Each scenario is expected to fail.

| Scenario | Cause | The bug that the fix removed | Left to try |
|---|---|---|---|
| `write-bound-set-fails-small-keys` | A gateway limits writes only while it serves several keys. A key that has its own gateways keeps the set write-bound, and the limit of the others stays at its minimum. | Behind a load balancer, one key's writes failed another's GETs. | Keep the limit unless this gateway's own writes contribute to the load. |
| `removed-quota-returns-from-disk` | The stored ledgers have no revision, so an empty list cannot override an older one. | No quota was enforced after such a start. | Store the time of the measurement. |
| `wrong-secret-fails-overwrites` | The wait for a login's turn precedes the tracking of the request, and counts as a wrong clock. The request is that old, so only the message and the threshold are wrong. | Guesses had no limit. | Begin the tracking before the authentication. |
