# Two open bugs of long uploads

Status: current. The bugs are open, and no fix was built.

| Symptom | Found by the independent model-run check | Cause | What a fix needs | Expected failure |
|---|---|---|---|---|
| A completion rewrites its whole upload if two servers have stopped. | `extents` | It needs `k + m` reachable shards of each part, and a part has one spare. | More spare shards, which cost space, or an acknowledgment without full redundancy, which is not safe. | `completion-reencodes-whole-upload` |
