# Large transfers and other loads: the final measurement

Status: current. **No physical disk was measured.**

Most earlier figures of these loads were single runs, of builds between commits. These are all of commit 11e8f062, with default settings and new seeds, on virtual machines with 32 AMD EPYC vCPUs that ran nothing else, but shared their hosts.
MinIO is RELEASE.2025-01-20, without peer TLS or encryption. Every run is listed, in its order.

## Large transfers

`test/harddisk/run stream puts` and then `popular genome`, with MinIO and Skerry in turn. No request failed, and no answer was wrong.

| Measure | Skerry | MinIO | Limit | Target | |
|---|--:|--:|--:|--:|---|
| `stream`: uploads, MB/s | 462; 468; 468 | 269; 269; 266 | 2,300 | 900 | **Missed** |
| `stream`: downloads, MB/s | 1,560; 1,820; 1,820 | 431; 426; 426 | 3,340 | 1,350; settled 1,700 | Met; **1,700 in 2 of 3** |
| `puts`, right after `stream`, MB/s | 1,067; 1,053; 1,067 | 1,231; 1,194; 1,159 | 2,300 | 1,250 | **Missed** |
| `puts` in a new cluster, on a second machine | 1,194; 1,250; 1,260 | 1,194; 1,159; 1,176 | 2,300 | 1,250 | **Met in 2 of 3** |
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
| `puts` after `stream` | 7.1; 9.8 | 51; 33; 16 | 35; 12 |
| MinIO | 8.8; 8.8 | 48; 39; 13 | 63; 5 |

*Transfer* is a disk's bytes at 209 MB/s, and *seeks* the rest of its busy time.

- **Uploads of one part at a time** write 0.6 MB for each seek. [The designs that append](upload-seeks.md#one-part-at-a-time) halve the downloads' rate instead.
- **The slowest run of downloads** read as much for each seek as the others, but its disks were idle for 17% of the time instead of 11%. The cause is not known.
- **`puts`** has a long tail: in a new cluster, half of the PUTs end after 6.2 s and the last after 8.4 s. After `stream`, each disk also read 8 to 9 MB/s, against at most 1 in a new cluster, and the rate was 15% lower.
  We did not trace those reads. The two rows are from different machines, but MinIO's rate was the same on both.

## Beside the pipeline

`test/harddisk/run overload copy completion`, without MinIO. No request failed, and no answer was wrong.

| Measure | Each run | Target | | Disks busy, % |
|---|--:|--:|---|--:|
| `overload`: 300 PUTs of 40 MiB, MB/s | 267; 267; 270 | No failure | Met | 93 |
| The pipeline's worst p99, ms | 360; 315; 244 | 150 | **Missed** | |
| The same in the first second | 918; 983; 598 | | | |
| `copy` of 1 GiB, alone, s | 3.5; 3.8; 3.6 | 2.5 | **Missed** | 73 |
| Beside the pipeline | 7.5; 6.9; 8.3 | 2.5 | **Missed** | 94 |
| The pipeline's worst p99, ms | 76; 75; 77 | | | |
| `completion` of 1 GiB with two servers paused, s | 11.0; 10.8; 10.5 | 2.5 | **Missed** | |
| The pipeline's worst p99, ms | 112; 87; 99 | | | |

These repeat [the earlier single runs](upload-seeks.md#the-pipeline-beside-300-uploads), so the obstacles are those described there.

- **`overload`:** the first second decides the p99, and most of the next ten have 80 to 125 ms. Each run again had one second of 238 to 283 ms, the eighth or ninth, whose cause is unknown.
- **`copy`:** a disk transfers only 46 MB/s alone and 25 beside the pipeline, so about 70 and 87% of its busy time are seeks and flushes.
- **`completion`** [rewrites the whole upload](upload-seeks.md#copies-and-completions), because its parts no longer have enough reachable shards.

## What must keep holding

`test/harddisk/run --duration 30 bulk burst`. No operation of the pipeline failed, and no answer was wrong.

| Measure | Each run | Limit | |
|---|--:|--:|---|
| `bulk`: worst p99, ms | 72; 70; 62 | 90 | Met |
| `burst`: worst p99, ms | 166; **565**; 164 | 165 | **Met in 1 of 3** |
| The second key's successful GETs/s, of 8,064 | 1,327; 1,030; 1,318 | | |
| The emulator's timers that were over 1 ms late, % | 0.25; 3.5; 0.34 | | |
| `burst` alone, on a fourth machine: worst p99, ms | 152; 180; 137 | 165 | **Met in 2 of 3** |
| Its late timers, % | 0.26; 0.37; 0.23 | | |

**`burst` is at its limit, and exceeded it in three of the six runs.** Its second and third seconds are the obstacle, with 166 to 352 ms, while most of the later ones have 125 to 165.
An [earlier single run](full-size-run.md) had 145 ms, which is within this range. We added the last three runs to see whether the outlier recurs, and it did not.

In that outlier, the p99 rose from 131 to 1,556 ms in the twelfth second, and stayed above 330 ms until 3 s after the burst.
The pipeline then retried 14 requests after `SlowDown`. The late timers suggest that the host withheld CPU time: the vCPUs waited for 150 to 256 s in each run, against 2 to 32 s on the other machines. We have no such count for each second.

## One host on tmpfs

`KEYS=10000 DURATION=5s scripts/bench-one-host.sh DIRECTORY SYSTEM '4KiB|64MiB'`, with the two systems in turn. No request failed, and no answer was wrong.

| Load | Skerry, a second | MinIO | Skerry's server CPU, ms | MinIO's | Skerry's p99, ms | MinIO's |
|---|--:|--:|--:|--:|--:|--:|
| PUT of 4 KiB | 22,281; 21,033; 20,691 | 1,598; 1,585; 1,512 | 1.29 | 17.1 | 61 | 614 |
| GET of 4 KiB | 66,021; 62,075; 58,324 | 3,634; 3,318; 3,506 | 0.40 | 8.8 | 13 | 176 |
| PUT of 64 MiB | 44.6; 44.4; 43.6 | 52.6; 51.0; 52.9 | 608 | 500 | 623 | 360 |
| GET of 64 MiB | 98.8; 92.6; 92.0 | 106; 105; 112 | 272 | 210 | 373 | 182 |

The last four columns are medians. **Skerry has 0.84 and 0.87 times MinIO's rate at 64 MiB,** because it needs [more CPU time for each byte](large-transfer-cpu.md).
The small objects are 18 to 20% slower than [at commit 2e58759](second-format-results.md#one-host), whereas MinIO's rates are within 5% of those of that time.
That commit did not run here, and had longer runs and more keys, so this is not a measured regression.

## A versioned bucket

`FEATURES=versioning DURATION=8s scripts/bench-one-host.sh DIRECTORY skerry '^pipeline'` alternated with the default. No request failed, and no answer was wrong.

| 1,000 clients in a closed loop | Unversioned | Versioned | Ratio | Target |
|---|--:|--:|--:|--:|
| Requests/s | 51,555; 47,604; 49,690 | 38,227; 21,631; 36,623 | | |
| Server CPU of a request, µs | 515; 525; 527 | 723; 916; 752 | 1.40; 1.74; 1.43 | 1.3, **missed** |

During the second pair, the vCPUs waited for their host for 135 s, against 1 and 8 s in the others. We made no profile. A versioned overwrite also stores the previous version as [a row](versions.md).
The p99 in the fault was measured [at full size](final-main-job.md), and not on this host.
