# Pacing slot moves

Status: superseded by [One pacer](one-pacer.md) and [Moves in batches](move-batches.md).

[On separate machines](resize-separate-machines.md), a move doubled the p99, where the limit is 1.5 times. Its duty cycle averaged 0.48
instead of the floor of 0.1, and at the floor it copied hardly more objects than the clients added. A listing took three times as long.

The method is that entry's: 16 servers grow to 32, and the first 16 retire, on virtual machines with 1 core, under `pipeline` at 500 operations/s.
The data set is `--keys 30000 --files 32 --file-size 32MiB` and 1,000 objects of 129 KiB to 2 MiB. The client had 1 core. Every row is one run.
A p99 without a move covers 44 s, and varied from 28 to 37 ms between undisturbed runs, so each ratio is uncertain by about 15%.

## Causes

These follow from the code and the request rate of 31/s per server. They were not measured separately.

| Cause | Change |
|---|---|
| Healing's controller steps up by 5% in each window without a slow request, and down by at most 25%. With 3 requests a window, its equilibrium has about 5% of the requests above the target instead of 1%. | A window's step up is proportional to its requests. |
| Each mover measured its baseline at the floor, while the others worked. | All movers pause in the same second of the wall clock. |
| A retiring server that has left the load balancer sees no request, and moves at full speed. | Every server runs the controller, and the destination reports its duty cycle. |
| The duty cycle scaled both the batch and the time. | It sets the mean number of running imports, which is 1 at the floor. |
| An extent was admitted as a whole, at a rate that a single core cannot reach. | It is paced in pieces of 1 MiB, and on flash also by time. |

Healing's controller was left as it is. Its bias favours a rebuild, and its figures were measured with it.

## Runs

| Variant | Objects/s | p99 without, with the move | Ratio |
|---|--:|--:|--:|
| Before, growth | 70 | 31.2, 65.5 ms | 2.1 |
| Before, held at the floor | 11-17 | 35.3, 46.1 ms | 1.3 |
| New controller with a decaying baseline of 1,000 requests, growth | 176 | 36.9, 84.0 ms | 2.3 |
| Held at the floor, one extent at a time, 69 s of a retirement | 30 | 31.0, 36.4 ms | 1.17 |
| The same with pauses three times as long for extents, 39 s | 24 | 31.0, 33.3 ms | 1.07 |
| **Chosen**: the lower of two baselines, four extents at a time. Growth, 410 s | 47 | 34.8, 46.6 ms | **1.34** |
| The same, retirement, 546 s | 48 | 27.9, 49.2 ms | **1.76** |
| Its first 300 s | 49 | 27.9, 40.4 ms | 1.45 |
| Retirement of half of a new cluster of 32, on other machines, 525 s | About 40 | 43.0, 69.6 ms | **1.62** |

The third row was a wrong guess: we expected a longer memory to steady the baseline. The likely cause is the data set's load, which had saturated the servers
a minute earlier. By calculation it still had a sixth of the histogram's weight, and so set the p99. Blocks of 500 requests forget such a burst at once.

One extent at a time has the better p99. Four were kept because the rate is the other open problem.

**Both retirements miss the limit.** In the first, after about 300 s, its peers began to report one server as stalled or stuttering, 27 to 84 times a minute.
That continued after the move, and on a new cluster on the same machines, so we attribute it to that virtual machine. We therefore expected the second to pass, and it did not.
It had no failed request, retry or wrong answer in 262,723 operations, and was ended once all data was copied. It also had one server that its peers
reported as unresponsive, 103 times, and whether the move caused that is unknown. Fewer extents at a time at the floor is the next thing to try.

| Chosen variant | Growth | First retirement |
|---|--:|--:|
| Operations; failed, retried, wrong | 204,975; 0, 0, 0 | 272,259; 0, 0, 0 |
| p99 ratio of each operation except LIST | 1.1 to 1.7 | 1.8 to 2.1; 1.4 to 1.8 in the first 300 s |
| LIST p50 without, with the move | 12.0, 19.2 ms | 11.8, 20.2 ms |
| LIST p99, of only about 44 samples without the move | 18.2, 59.4 ms | 24.3, 71.7 ms |
| Longest time that a manifest was unwritable; slowest operation | 0.23 s; 0.38 s | 0.50 s; 0.53 s |

The load and both changes wrote 3,397 MiB of extents. The data set's expected size is 1,702 MiB, so each extent moved once. Inline bytes were not counted.

| | CPU per operation | p50 | p99 |
|---|--:|--:|--:|
| 32 servers after the growth; new | 8.8; 9.2 ms | 9.7; 10.1 ms | 27.9; 32.8 ms |
| 16 servers after the retirement; new. Both include the stuttering machine. | 5.4; 5.3 ms | 9.9; 10.1 ms | 227; 55 ms |

## Listings

Each key of the exporter went through its holder, which took a lock and read the source again. One round to the destination for all of them
reduced the p50 during a move from 34-37 ms to 19-20 ms. The destination's own page cannot replace that round, because it omits tombstones.
The model passes 100,000 schedules with two sets and with three under the new rule.

## Usage and backlog

| Option for counting an object once | Why not |
|---|---|
| Counters per bucket and slot | Thousands of counters per bucket in every checkpoint, and they do not say which keys were imported |
| Scale the source's counters by its share of slots | Wrong by up to 100% for a bucket with few objects |
| **The cursor holds the totals of the keys that the mover has reached** | Chosen. It costs one commit per 128 keys. |

The backlog came from the disks' record counts, which include tombstones and reflect a drop only after a checkpoint. It now comes from
the objects per slot of the earlier moves. In the first retirement, 50 samples 10 s apart never rose. The ETA was typically 10 to 20% short, because the load
kept adding objects, and the wait for garbage collection is not part of it.

## Not measured

Hard disks, more than two movers, and a load light enough for the duty cycle to rise. The generator's final audit did not run.
