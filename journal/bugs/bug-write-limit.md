# A second access key made the first key's writes fail

Status: superseded by [credits from the disks](../disk-credits.md).

The independent model-run check `stress` wrote 1 byte every 3 s with a second key. Then 37-49% of the first key's PUTs failed under heavy load,
and 79% with a peer round trip of 66 ms.

The [write limit](../fair-queue.md) treated any two owners within 10 s as competitors, and any latency over 60 ms as its own doing.
With another cause of the latency, it stayed at 256 KiB.

- A write is now late only above twice the mean latency at the lowest limit, which the limit cannot improve.
- Another owner's write makes a set shared for at most 32 writes.
- Timely writes that have waited 250 ms double the limit in each round trip.

Test: `TestSecondKeyFailsNoWriteOfASetWithConstantLatency`. With only the first two rules it still refused 124 of 2,200 writes while the limit recovered,
and 68 with a faster average. We kept the limit, because without it a burst takes another key's PUT p99 to 724 ms.

The independent model-run check `requests` still got 315 refusals in a server's first 4 s with commits of 200 ms, because the average needed 22 writes to rise from 0.
Its first samples now weigh more. A later sudden rise of the latency still takes that many writes.

Cost: beside a sustained flood, other keys' writes may take twice as long as before. The short burst of `test/load` still meets its limit.
