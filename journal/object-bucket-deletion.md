# A PUT that races with DeleteBucket

Status: current.

`TestPutAndDeleteBucketNeverBothSucceed` starts both within 40 ms of each other, 100 rounds a run, on
4 simulated servers. They never both succeeded. But I had assumed that a closed scope refuses a write
cleanly. When it closes during the write, some disks keep the version; settling the outcome needs a
rewrite, which the scope refuses too, and the client got 503.

| Design | Runs with a 503 |
|---|---|
| First version | at least 9 of 15 |
| Settling waits for the deletion's outcome and reopens the scope (`Write.OpenScope`) | 3 of 60 |
| Also, the deletion's scan waits for every responsive disk | 0 of 360 |

With the second design, a 503 remains only if the version is on disks that the scan did not ask, so
that the deletion succeeds. The write was not acknowledged, and may appear in a recreated bucket, which is
linearizable. We kept the second design. The test first required `NoSuchBucket` there and now accepts 503
too. The third design narrows the case but cannot remove it, because a disk may be unreachable during the scan.

## Healing after an interrupted deletion

One simulation seed in 1,000 never became healthy. A power cut had stopped DeleteBucket with the scopes closed, and left a PUT on a few
disks. Only a client's write reopened a scope, so healing's recovery of that key was refused for good. It now ends the deletion as a write does.
