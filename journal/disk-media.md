# Disk: measuring the medium once

Status: current.

The [scheduler](disk-scheduler.md) guessed from every read whether its disk rotates. After a shortage of CPU time, tmpfs counted as a hard disk and PUTs
stayed 3.5 times slower. A replaced hard disk, which only receives writes, counted as flash. So did every hard disk during its recovery.

| Option | Verdict |
|---|---|
| The kernel's `rotational` flag | Virtual disks and RAID controllers report either value for either medium |
| The duration of a sync | Several milliseconds on many SSDs |
| Direct reads of existing files | A new disk has none |
| Direct reads of a new file of 1 MiB | Built first. The modelled drive passed for an SSD, because the blocks were on one track. A real one would answer from its cache |
| **Direct reads of a file larger than a drive's cache** | 2 GiB on a 20 TB disk, which is about 10 s at the first start |

The rule counts fast reads, because a busy processor can only prolong one. It was checked against the drive model, the emulator, tmpfs and a virtual SSD,
but against no physical hard disk. A controller whose cache exceeds the probe needs `media: hdd`.

The price of a stored fact is that a wrong one stays. `test/harddisk` loads its data without delays, and now has to enable them for each disk's first start.
