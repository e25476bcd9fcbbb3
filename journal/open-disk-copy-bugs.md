# Two open bugs of `disk copy` on a failing disk

Status: current. The bugs are open, and no fix was built.

**Found by** the independent model-run check `tails`, after the copy had learned to continue past bad sectors.

| Symptom | Cause | Left to try | Expected failure |
|---|---|---|---|
| The copy waits for a hung disk without end. | The disks in service are compared only between passes. | Cancel a pass when they change. | `hung-disk-stalls-copy` |
| It ends with "s2: corrupt input" at a dead drive. | The failed probe does not take the disk offline. | Stop the device then, and send the cause. | `dead-drive-ends-copy` |
