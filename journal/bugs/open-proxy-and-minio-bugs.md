# Two open bugs beside HAProxy and MinIO

Status: current. The bugs are open, and no fix was built.

**Found by** the independent model-run check `closings`. Each scenario is expected to fail.

| Scenario | Cause | Left to try |
|---|---|---|
| `paused-last-download-through-proxy-loses-its-end` | With `Connection: close`, HAProxy closes its socket once it has written the response to it, and Linux later resets that. | No setting of HAProxy is known that delays the close. [Persistent connections](proxy-closed-paused-download.md) are fixed. |
| `return-to-versioned-minio-never-ends` | A delete marker of `p` still hides `p/q`. The refusal is right, since applications could not list that key. Its message and the manual now say that all versions of `p` must be deleted. | Nothing safe. The switch would have to delete those versions for good, or accept a key that applications cannot list. Both were rejected. |
