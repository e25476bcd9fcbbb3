# Moves of many versions kept the status at healing in the simulation

Status: open. No answer was wrong, and no data was lost.

Seed 4000006 moves slots with about 500 rows back and forth, once a second and without a pause. After its last fault, `status` did not report `healthy` within 2 minutes.
It has the simulation's lowest limits: a disk tracks 2 missed writes and checkpoints after 8 keys. One of 32 seeds with versions and moves failed like this.

| Change | Disks that still named a lagging peer at the end |
|---|---|
| None | Nearly all 24, each naming nearly all of its peers |
| A row's acknowledgments are announced once all disks have replied | The same |
| A voting disk does not copy a row that is on too few disks, or that has arrived meanwhile | 2 or 3, each naming one |

A row is stored marked, so the sweep's comparison copied rows that were still in flight, and each copy counted as missed by the other disks. That part is fixed.

Disks still repair up to 24 rows a second without any fault. They really miss them: a burst of imports overflows a backlog of 32 keys, the disk answers that it is busy,
and the import succeeds on the other `W`. In the last third of the debugging output of seed 4000012 at `c927aad8`, disks refused 1,452 imports as busy, and no mark timed out.
So `healing` is the right answer, and the mover should wait for busy disks.

Seed 6000097 at `ec7a581d` failed the same way without any move, as one of 180 seeds with object lock. It had the same limit of 2 missed writes, and about 150 requests a second throughout the 2 minutes.
So a steady load may suffice: more than 2 writes between two polls are marked without their last disk, and that peer then counts as lagging. The product's limit is 32,768.

Three of 400 new seeds with versions failed so too, all with that limit. Counters in a replay of seed 3001246 at `84e4dc36` confirm the cause. In its last minute, disks saw 4,700 marks that omitted a slower peer,
but copied only 22 revisions, refused none as busy, and confirmed all 264 queries. A peer counted as lagging 964 times only because the list of 2 had dropped the writes that a query would have named.
So without moves the status is merely too cautious, and only with a list that is far shorter than the 256 writes of one query. I left the test's limit and its check as they are.

Any change of the code gives a seed another schedule, so CI runs no seeds with both versions and slot moves until this is fixed. It does run those of machine moves, and the mutations of both.
