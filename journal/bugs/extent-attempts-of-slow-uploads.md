# Tolerated faults failed slow uploads

Status: current.

**Found by** the independent model-run check `ledger`. The second row explains an earlier lead, 6 failures among 283 slow PUTs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `m` failed or almost full disks, or two approved restarts in turn, a slow PUT got 503 or 507. | An extent had `m + 1` attempts, on the assumption that each avoids another disk. But an attempt waits for the client, and a disk's health forgets a failure after 10 s. | The attempts remember their failed disks, and one that has received new bytes starts the count again. | `TestSlowUploadSucceedsWithoutParityCountDisks` |
| After one server's pause of 1 s, an approved stop of `m` others failed a running PUT. | The open extent had dropped the paused disk. No connection ended, so the extent stayed open without it, which no status shows. | An extent is committed a second after it has dropped a disk whose server responds. | `TestExtentIsCommittedAfterAShortPauseOfAServer` |

**Cost.** Such an upload has one more extent for each dropped disk.
