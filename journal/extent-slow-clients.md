# Slow clients, paused gateways and absent servers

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
garbage of a gateway that never returns waits as long. A download that is paused within its first second and 4 MiB has no pin yet, and relies on
`garbage_grace`: a pin for every open-ended range would add two rounds to each.

## Completion with a server down

A part of 12 data shards needs all 16, so with one server down every part was re-encoded: 99 s for 14 GiB.

Counting the absent disk unconditionally is wrong if it was replaced after the part was written. Writing parts with 11 data shards would cost 9%
more space for all data. Instead each part records the incarnations that acknowledged it, in 64 bytes that a list stores once for up to 32 extents.
An absent disk counts while its incarnation is unchanged. The object is then in the same state as one completed just before the server stopped.
Parts are still re-encoded if the absent server has also restarted since they were written, or if a disk has failed on a running server.
