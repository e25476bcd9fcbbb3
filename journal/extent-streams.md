# Streams on hard disks, and one large file

Status: current, except that groups now have [eight parts](download-seeks.md).

## Problem

The `stream` scenario of `test/harddisk` left a third of the disks' time unused. Its goals are 1,600 MB/s of downloads and 900 MB/s of uploads.

## Each change

In virtual time on 16 modelled disks: 32 clients, each with 12 parts of 8 MiB in sequence. The model has no CPU time. MB/s; a range covers several runs.

| Change, in order | Uploads | Downloads | Kept |
|---|--:|--:|---|
| None | 532 | 1,166 | |
| Each group of parts has its own rotation | 543-544 | 1,321-1,401 | Yes |
| Flush ticks of 80 ms, or none | 627; 588 | | No: medium objects rely on them |
| A batch of 6 MiB does not wait for its tick | 603-617 | | Yes |
| Groups of one part, before the previous row | 770 | 767 | No |
| Groups of six, likewise | 507 | 1,434-1,805 | No: twice the read-ahead memory |
| Groups of four | 609 | 1,571 | Yes |
| 32 instead of 8 bulk reads admitted to a disk's queue | | No change | No |
| Four bulk reads in the drive at once | | 1,103 | No: their slices interleave, 8.7 seeks a part instead of 3.3 |

An upload's shard is also encrypted and copied during the previous flush. The model cannot show that, and it was not measured alone.

## Result

`test/harddisk/run stream` on an idle 32-core host, three alternating runs. Each transfers 8 GiB, so it lasts only 6 to 19 s.

| MB/s | Downloads | Uploads |
|---|--:|--:|
| 0e13b4f | 1,192 (1,092-1,237) | 516 (516-520) |
| 9e06948 | 1,337 (1,298-1,351) | **482 (462-504)** |
| The same without the early flush, one run | 1,260 | 449 |

**Both goals are missed, and uploads are 7% slower.** The longer groups are the likely cause; the scheduler and the log changed too.
The two goals conflict for a client that sends its parts in sequence. With groups, each shard costs 3.6 ms of transfer and about 5.5 ms of positioning,
which limits uploads to about 800 MB/s with their commits. Without groups, downloads pay that seek. We favour downloads, because data is read more often than written.
The disks are still idle for a sixth of the time, probably between reads at depth 1 and while the emulator copies.

## One file of 10 GiB

`scripts/bench-large-file.sh` on the same host: 16 servers on tmpfs, one endpoint, the clients' defaults. One run each, in MiB/s:

| | `aws` upload | `aws` download | s5cmd upload | s5cmd download | Server-side copy | `samtools view` |
|---|--:|--:|--:|--:|--:|--:|
| Skerry, 9e06948 | 342 | 335 | 947 | 504 | 1,362 | 981 |
| MinIO | 295 | 209 | 732 | 203 | 804 | Cut off by the run's time limit |

The host withheld more CPU time during MinIO's run, so the ratios overstate the difference. With 3 GiB on a busy host, `samtools view` read 255 and 231 MiB/s.

A first run on that busy host had s5cmd downloads and copies at half of MinIO's rate. Sixteen Skerry servers on one host divide its cores, which limited
the only gateway, so the script now gives each all of them. Each range of 50 MiB also started with the read-ahead of an open-ended one. Starting at 18 MiB
took five such clients on modelled disks from 1,060 (1,032-1,116) to 1,356 (1,348-1,362) MB/s.
