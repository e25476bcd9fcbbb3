# Fewer seeks for downloads

Status: current.

## Problem

Downloads from emulated hard disks seemed to have fallen from 1,351 MB/s at 8726206 to 1,120, and in the model from 1,227 to 1,137. The target is 1,700, and the limit 3,340.
[The uploads' entry](upload-seeks.md#problem) describes the model and the emulator. Each figure is one run, unless it has a range.

## The regression was mostly noise

The model's downloads had lasted 2.7 s and followed the uploads at once, and each object's disks are random. `TestDownloads` waits 10 s, and repeats with new objects:

| 32 downloads of 96 MiB, five rounds | MB/s |
|---|--:|
| 8726206 | 1,569 (1,553-1,605) |
| ce57f509 | 1,528 (1,453-1,573) |

The ranges overlap, so we did not bisect the remaining 3%. On an idle host, the emulator gave ce57f509 1,579 MB/s. The two slow runs had shared their host with other tenants.

## Where the time goes

Emulator, `stream`: 32 downloads of 256 MiB, whose limit is 2.6 s.

| | MB/s | Half; last, s | Transfer; seeks; idle, % | MB a seek |
|---|--:|--:|--:|--:|
| ce57f509 | 1,579 | 5.2; 5.4 | 47; 44; 9 | 2.8 |
| **Groups of eight, and combined ranges** | **1,846** | 3.5; 4.7 | 56; 32; 12 | 4.3 |

The disks are busy, so each had to get less to do. The downloads now finish further apart; each has only four groups, whose disks are random.
The first 4 MiB of a download still cost about seven seeks, because its client may abandon it.

## Options

Model, MB/s. *Ranges* are of one part each, ten at once, as the AWS CLI requests them.

| Change, in order | 32 whole objects | Ranges: 8 clients | Ranges: one client | Uploads: one part; ten parts at once |
|---|--:|--:|--:|--:|
| 8726206 | | 781 | 1,890 (1,809-2,165) | -; 1,039 |
| One read of an object at a time, which takes the waiting ones along | | 1,108 | 1,347 | |
| Instead: a disk admits two reads, and each takes the waiting ones of its object along | 1,620 | 1,258 | 1,354 | 653; 1,061 |
| **Groups of eight parts** (676e814f) | **1,978** | **1,533** | 1,460 (1,306-1,516) | 582; 988 |

**Combining** serves the most common client, which cost a seek for each shard. A lone client loses a quarter: its ranges used to reach the drive in their order, and now a reply waits for its whole batch.
We accept that, because the AWS CLI itself stops at [about 350 MB/s](extent-streams.md#one-file-of-10-gib). The emulator has no scenario with such ranges.

**Groups of eight** cost clients that send one part at a time a tenth of their rate, because the slots are further apart. For them it pays from the third read of a file.
Clients that send ten parts at once lost 7% in the model, and nothing on the emulator. A prefetch now has 64 MiB, so downloads shorten theirs to an equal share of the gateway's memory.

The rebuild in the model, beside the peak load and a paused server, with three seeds: 56.7, 50.5 and 56.2 MB/s with groups of four, and 50.1, 52.9 and 57.3 with eight. The worst p99 was 115 to 123 ms in all six.
Its batches then held one group. They may now end within a group, so that they keep twelve shards; that was not measured.

## Failed open-ended ranges

One earlier run of `abandon` had six failures, without their errors. Since [the probe](extent-read-cache.md#abandoned-ranges), the first read of such a range is a small one, and a disk whose queue has not been empty for a second refuses those.
A test with saturated disks reproduces that, although a closed loop of 64 clients in the model did not. It also showed a worse case: the rest of a range below 512 KiB was a small read too, and could fail after the first bytes.

A refused probe now continues as a download, which waits, and short ranges have no probe. Closed ranges are still refused by design.
One later run had no failure, and 1,219 abandoned against 1,347 closed ranges a second.
