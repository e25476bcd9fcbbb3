# Slow clients, paused gateways and absent servers

Status: current.

## Slow uploads

An upload reserved its whole stripe before reading it, so 130 uploads at 64 KiB/s held all upload memory and delayed a 200 KiB PUT by 95 s.

| Option | Why not |
|---|---|
| Charge bytes as they arrive | The same uploads fill the budget two minutes later, and partly filled stripes can deadlock |
| End the extent when memory is short | A large upload would get hundreds of thousands of extents |
| Spool to a local disk | Seeks, and a gateway that depends on its own disks |
| **Receive 768 KiB first, then decide** | |

The time for that prefix gives the rate. Slow uploads may ask for a quarter of the budget. Beyond that, or below 100 KiB/s, an extent gets units of 64 KiB, for which the
prefix is a whole stripe. Its 64 KiB ranges then cost two seeks for good, so fast uploads wait instead, unless slow ones hold half of the budget.
Format version 1 cannot store a unit size, and ends the extent. An upload that stops still holds its prefix until its connection times out.

## Idle downloads

A blocked write pinned all read-ahead, up to 18 MiB. After 3 s the buffers are now dropped and read again later. The buffer of the blocked write
itself cannot be dropped. Copying every byte through a small buffer would fix that at a cost to fast downloads, so only writes beyond 64 concurrent
ones are copied.

## A paused gateway

Pins ended with their 1 s lease, so a pause across an overwrite lost a download's data. Read pins now remain for 15 minutes. The cost is that the
garbage of a gateway that never returns waits as long. A download that was paused within its first second and 4 MiB had no pin, to save
each open-ended range two rounds. That [was a bug](bugs/download-without-pin.md).

## Completion with a server down

A part of 12 data shards needs all 16, so with one server down every part was re-encoded: 99 s for 14 GiB.

**What failed.** In 8a87b02 each part recorded the incarnations that acknowledged it, and an absent disk counted while its incarnation was unchanged.
We argued that the object was then in the same state as one completed just before the server stopped. That is not the promise, which starts at the
acknowledgment. The promise check killed and wiped a server, completed an upload, destroyed `m` more disks, and lost the object: a wipe is invisible
until its server returns. An existing test had required the re-encoding, and was weakened to fit the change instead of being believed. It is restored.

**Chosen.** In sets of 8 or more disks a part has one data shard fewer, so any 15 of 16 disks can confirm it. Multipart data occupies 1.45x instead
of 1.33x, which is 9% more. Two absent servers, or one in a smaller set, still cause a re-encoding. The measurements in the other extent entries
predate this change, and their cluster totals assume 1.33x.
