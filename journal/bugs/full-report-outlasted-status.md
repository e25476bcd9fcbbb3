# A PUT got 507 after the status had shown free space

Status: current.

**Found by** an intermittent failure of `TestProcessesWithFullDisksServeGetAndDelete`, in 1 of 4 runs on a busy machine.

**Cause,** by reading. Servers report full disks every 500 ms, and the status reads the disks themselves. So for up to that interval a write was refused although the status showed space.
It probably became frequent when garbage collection began to free a whole batch at once.

**Fix.** A server withdraws its report of a full disk before it describes that disk. `TestRegainedSpaceIsReportedBeforeTheNextInterval` covers it.
