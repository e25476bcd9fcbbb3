# Large transfers and other loads: the final measurement

Status: current. **No physical disk was measured.**

Most earlier figures of these loads were single runs, of builds between commits. These are all of commit 11e8f062, with default settings and new seeds, on otherwise idle virtual machines with 32 AMD EPYC vCPUs.
MinIO is RELEASE.2025-01-20, without peer TLS or encryption. Every run is listed, in its order.

## Large transfers

`test/harddisk/run stream puts` and then `popular genome`, with MinIO and Skerry in turn. No request failed, and no answer was wrong.

| Measure | Skerry | MinIO | Limit | Target | |
|---|--:|--:|--:|--:|---|
| `stream`: uploads, MB/s | 462; 468; 468 | 269; 269; 266 | 2,300 | 900 | **Missed** |
| `stream`: downloads, MB/s | 1,560; 1,820; 1,820 | 431; 426; 426 | 3,340 | 1,350; settled 1,700 | Met; **1,700 in 2 of 3** |
| `puts`, right after `stream`, MB/s | 1,067; 1,053; 1,067 | 1,231; 1,194; 1,159 | 2,300 | 1,250 | **Missed** |
| `popular`: GETs/s of 128 KiB | 62,540; 61,898; 64,888 | 2,943; 2,735; 2,612 | | | |
| 129 KiB | 60,852; 62,132; 62,520 | 3,098; 2,822; 2,582 | | | |
| 256 KiB | 48,172; 49,174; 50,476 | 2,820; 2,721; 2,410 | | | |
| 257 KiB | 47,554; 49,168; 50,288 | 2,928; 2,789; 2,417 | The processors | Half of 256 KiB | Met |
| 2 MiB | 4,054; 4,163; 4,284 | 1,545; 1,591; 1,414 | The processors | Twice MinIO | Met |
| `genome`, MB/s | 6,334; 6,752; 7,062 | 4,995; 5,742; 5,486 | | MinIO | Met |
| Its disk bytes per delivered byte | 0.0084; 0.0085; 0.0090 | 0.035; 0.029; 0.029 | 0.003 | 0.02 | Met |

The file of `genome` has 256 MiB, whereas the target names 1 GiB. That size and the targets with flash were not measured.

| Where the time goes, median run | Half; last, s | Transfer; seeks; idle, % | Seeks; flushes a second |
|---|--:|--:|--:|
| `stream`: uploads | 18.1; 18.4 | 21; 59; 20 | 72; 20 |
| MinIO | 31.7; 32.0 | 11; 77; 12 | 98; 29 |
| `stream`: downloads | 4.1; 4.7 | 55; 34; 11 | 28; 0 |
| MinIO | 18.4; 20.2 | 13; 80; 7 | 110; 0 |
| `puts` | 7.1; 9.8 | 51; 33; 16 | 35; 12 |
| MinIO | 8.8; 8.8 | 48; 39; 13 | 63; 5 |

*Transfer* is a disk's bytes at 209 MB/s, and *seeks* the rest of its busy time.

- **Uploads of one part at a time** write 0.6 MB for each seek. [The designs that append](upload-seeks.md#one-part-at-a-time) halve the downloads' rate instead.
- **The slowest run of downloads** read as much for each seek as the others, but its disks were idle for 17% of the time instead of 11%. The cause is not known.
