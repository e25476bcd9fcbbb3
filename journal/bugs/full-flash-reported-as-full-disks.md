# Full flash was reported as full disks

Status: current.

**Found by** the independent model-run check `maintenance`: `status` showed "0 B free of 600 MiB" for disks that were 12% full, and did not name the flash.

**Cause.** A disk reports no free space while its flash is full, because it refuses new data. The status did not carry the reason.

**Fix.** The problem `disk_full` names the flash and the disk's used space. The free space stays 0, which moves and transcoding rely on.

**Tests.** `TestStatsReportFullFlash`, `TestFullFlashIsNamedAsTheCauseOfAFullDisk`.

**Cost.** One optional field in the status, `flash_full`, which earlier releases ignore.
