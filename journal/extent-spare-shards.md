# Uploads that do not depend on the slowest server

Status: current.

## Problem

A whole object had 12+4 shards and needed all 16. So did a part while one server was away. When a server was unresponsive for 100 ms, the gateway
read the extent back and wrote it again. On 16 machines without an injected fault, peers sent 2.4 to 2.8 times the stored bytes.

## Options

| Option | Result |
|---|---|
| Wait for every disk | Not built: each upload runs at the rate of the slowest server |
| A spare among all 16 disks | A server that is away uses it up. With the old send window: 310 and 381 MiB/s, against 282 and 378 |
| Temporary extra parity | Not built: it needs its own repair |
| **A spare among the writable disks** | 1.45 times the size instead of 1.33, and 1.5 during an outage. The absent disk then needs only a placeholder |

Three rules accompany the spare. Each has a test in virtual time, but none has its own throughput figure.

- A spare is dropped once it has held up the stream for a third of the time, and new extents then avoid its disk. Dropping it sooner would cost a repair,
  which reads the whole extent.
- A required disk that acknowledges any write only slows the stream.
- An extent of up to three stripes, which includes every part of 8 MiB, starts again from memory.

## Result

Twelve PUTs of 64 MiB that each meet a pause of 400 ms now send at most 1.25 times the bytes of a run without pauses. One run on 16 machines, together with
the new flow control:

| MiB/s | Whole PUTs | Parts of 8 MiB | Extents encoded again |
|---|--:|--:|--:|
| No fault | 1,636 | 1,250 | 0 |
| One server paused | 1,607 | 1,126 | 2 |

Without a fault, repairs wrote 2% of the stored bytes, all for whole PUTs: machines that lost 30 to 50% of their CPU were dropped as spares.
A disk can also start to repair a spare shard that is still on its way, which probably explains up to 32 repairs for 384 parts on modelled hard disks.
Delaying those repairs would prolong the state `healing`, and was not built.

## Regaining the space

Transcoding reuses the copy and swap of a move within one set. It reads and writes every byte, so it waits until a disk is 70% full and the object a day old.
In a test, a multipart object and one written during an outage went from 1.48 to below 1.36 times their size. Its rate on hard disks, and its effect on the
clients' p99, are not measured.

The garbage scan skips an object that has as many shards as parts. After transcoding, the originals alone match that count, and can be on another page
than their copies. A crash would then have left them for ever, so the scan now counts both.
