# Four open bugs from the last checks

Status: current. The bugs are open, and no fix was built. Each scenario is expected to fail. The causes come from reading, unless noted.

| Scenario | Found by the independent model-run check | Cause | Left to try |
|---|---|---|---|
| `revoked-key-commits-long-copy-after-pause` | `pipelines` | Only a stall within 4 s of the last read of a body refuses a request, and a copy has no body. Its commit then races with the check of its key. | Check the key before the commit of a copy or completion, and count the 4 s from there. |
| `reboot-after-drain-cuts-download-through-proxy` | `shutdowns` | The server has sent everything, but it waits in HAProxy's receive buffer. HAProxy ends the sessions of a server whose checks have timed out for 10 to 20 s. Without that rule the scenario passed. | That rule [fixes another bug](proxy-held-requests-after-503.md). It could exempt a server that has refused a connection since its drain. |
| `write-at-start-of-move-leaves-set-without-tolerance` | `finals`, in 2 of 7 runs | The move's fence leaves an unmarked version on a few disks of the source. The others queue it, but no holder there may recover it. No acknowledged data is affected. | Leave the keys of exported slots out of the repair queue. |
| `drain-timeout-loses-lines-of-completions` | `pipelines` | A closing server waits 2 s for its handlers, but the cleanup of a completion ignores that for 5 s. | End such cleanups when the server closes. |

The scenario of the move is a shortened form of its finder's script, and missed the race in its first three runs.
