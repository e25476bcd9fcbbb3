# Two open bugs beside HAProxy and MinIO

Status: current. The bugs are open, and no fix was built.

**Found by** the independent model-run check `closings`. Each scenario is expected to fail.

| Scenario | Cause | Left to try |
|---|---|---|
| `paused-download-through-proxy-loses-its-end` | Once HAProxy has written a response to its socket, `timeout http-keep-alive` of 90 s closes that, and Linux later resets it. | With 15 minutes the scenario passed once. Its effect on idle connections is unmeasured. |
| `return-to-versioned-minio-never-ends` | A delete marker of `p` still hides `p/q`. The refusal is right, since applications could not list that key. Its message and the manual now say that all versions of `p` must be deleted. | Nothing safe. The switch would have to delete those versions for good, or accept a key that applications cannot list. Both were rejected. |
