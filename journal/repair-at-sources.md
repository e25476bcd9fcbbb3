# Decoding repairs at the sources

Status: current.

## Problem

A rebuilding server read 11 shards for each one that it wrote. Twelve disks at 60 MB/s would need 63 Gbit/s, so they shared one rate, and a server took
19 days by calculation. Two lost disks of a set read every source twice.

## Choices

**Another server decodes each batch.** The sources take turns, and the requester verifies the checksums of what it gets. After any failure it decodes the
batch itself, which also covers peers of the previous release. A decoder sees too few batches to know the busiest source, so the requester orders the sources.

| Option for several lost disks | Why not |
|---|---|
| The requester relays the other shards | It would receive a byte for each lost disk |
| Both request the same batch, and the decoder caches it | Their batches differ, and so do their positions |
| They divide the extents by a hash | Breaks the runs of adjacent shards |
| **The decoder offers each batch to all disks, and delivers it to those that accept** | Chosen. A pass waits while a lower position offers shards that it lacks. |

The first three were rejected by reasoning. The first version of the last saved no read: two passes that start together are both repairing each offered shard,
so neither accepted one, and neither waited. The offer now causes the wait even if it is declined.

## Measurements

[`test/transfer`](../test/transfer/README.md), at the peak load with a paused server. Rates cover the extents; times also the records.

| One run each, before the logs were pre-written and with the previous scheduler | MB/s per disk | Bytes received per byte |
|---|--:|--:|
| ab5e928 | 28.6 | 10.1 |
| Decoding at the sources, with the [new pacing](one-pacer.md) | 37.4 | 1.00 |
| ab5e928, two lost disks | 10.4 | 10.1 |

The second row also had a higher p99, so its gain in rate is that of the pacing. The gain of decoding elsewhere is the traffic.

| Seconds from the replacement to idle | One disk | Several | Ratio | Goal |
|---|---|---|---|--:|
| 12 disks of a server, 0.7 GB each (af74a84) | 15.7 | 18.6 | 1.18 | 1.25 |
| The same with 0.3 GB each (about c43894c) | 7.6 | 10.1 | 1.33 | 1.25 |
| 2 disks of a set, 1.9 GB each (about c43894c), three seeds | 37.0; 34.7; 34.2 | 66.2; 52.8; 59.5 | **1.5 to 1.8** | 1.2 |
| The same, when a rebuilding disk no longer decodes (e8ace02) | 35.4 | 67.3; 62.5; 56.8 | **1.6 to 1.9** | 1.2 |

The server with 12 disks received 0.99 bytes per byte. Its runs are single and short, and processors are free in them. The last change cut the
second disk's traffic from 1.07-1.20 to 1.00-1.11 bytes per byte, and gained no time.

**Two disks miss the goal,** although they took 2.8 times as long before. In a timeline of an earlier run, both advanced together at about 50 MB/s, where one alone had 58.
The rest lay outside the shared pass:

- The records took 5 to 20 s instead of 2 to 4 s, for a reason that was not found. The disk that has them first starts alone.
- After the first pass, the second disk waits 2 s. It then repairs what it missed, and the objects of which the first holds only a placeholder.
- Shards that a client's read reports are repaired singly, and are not shared.

Some of that is constant, so a real disk should be closer to the goal. That was not measured. Holding back the single repairs during a rebuild gave 25.9 instead of 27.1 s for two disks, and
18.9 instead of 17.1 s for one, so it was not kept. `test/harddisk` was not run with several lost disks.
