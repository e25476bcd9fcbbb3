# Two open bugs of long uploads

Status: current. The bugs are open, and no fix was built.

| Symptom | Found by the independent model-run check | Cause | What a fix needs | Expected failure |
|---|---|---|---|---|
| A PUT gets 503 if more than `m` disks are replaced in turn while it runs. | `transfers` | No record references its finished extents yet, so no rebuild restores their shards. | The gateway would have to confirm and re-encode them whenever a disk changes. Real rebuilds take days, and a PUT is at most 5 GiB. | `healed-replacements-fail-running-upload` |
| A completion rewrites its whole upload if two servers have stopped. | `extents` | It needs `k + m` reachable shards of each part, and a part has one spare. | More spare shards, which cost space, or an acknowledgment without full redundancy, which is not safe. | `completion-reencodes-whole-upload` |
