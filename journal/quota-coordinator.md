# A coordinator for each quota

Status: current.

Each gateway admitted a bucket's whole free space between two measurements, so one client stored 160 MiB under a 20 MiB quota on 8 servers.
A write that did not fit got one new measurement, and then 403 even if other overwrites had only just taken the space.

| Option | Result |
|---|---|
| Give each of N gateways 1/N of the free space | Refuses a write that is larger than a share, although it fits. Not built. |
| Reserve every write at one server | Exact, but a stall of that server would delay every PUT of a busy bucket. Not built. |
| Reservations with leases and releases | Two more messages a write, and a new coordinator starts without them. Not built. |
| **Shares of 1% of the free space, and one server for the rest** | Chosen. With 1 TB free, each of 48 gateways admits 208 MB in 5 s without a message. |

A coordinator's measurement first asks the gateways for their writes in progress and then the disks, so no write falls between the two, and a
failed gateway's reservations vanish with it. It bypasses the disks' cached counters, which can be seconds old, and so rests four times as long as they count.

A reservation that is not measured yet is no evidence of a full bucket. A write that only such reservations block waits for further
measurements, and gets 503 after 1.5 s. In the first draft the waiters raced for each new measurement, and new writes starved old ones; they now form a queue.
The limit of waiting writes rose from 128 to 512 per gateway, since measurements are now 0.1 s apart and were 0.5 s.

In `TestGatewaysShareOneQuota`, four gateways fill a quota to within 1%. The cost of exact measurements on hard disks has not been measured.

## Rules for faults

- After a server has paused or stopped being responsive, each reserved upload of over 128 KiB is checked again before its commit. So is one of over 5 s while the coordinator is unreachable.
  Such an upload that began before its bucket had a quota is admitted only at its end.
- A server that starts while a set has no quorum, or has missed a new quota, takes over the quotas and reservations of its peers. Each server also copies them to its disks every second (6 s on hard disks), in case all restart.
  Where those copies differ, the newest quotas and the highest usage apply until the set is back.
- Each disk of a move's source remembers up to 8 MiB of the keys that clients delete or overwrite meanwhile, about 40,000. Further ones keep counting until the move reaches them.
- DeleteBucket starts to delete the parts of the bucket's open uploads. So does a write that does not fit, at most every 30 s, for the parts that a lifecycle rule or a crash has left.
