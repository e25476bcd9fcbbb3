# A server that is slow but alive

Status: current. It extends [moving keys away from overloaded servers](overloaded-holders.md).

## Problem

In the [full-size run](full-size-run.md), one machine lost over half of its cores, and a cached GET had a p99 of 90 ms. One server of 16 has 6% of the requests in each of its roles, so any one role sets a p99.

| Role | Before | Now |
|---|---|---|
| Noticing it | Its own round trips. A process that is stopped at intervals sends its pings while it runs: it noticed in 1 of 6 runs | Each peer also tells it their mean round trip since the previous clock frame: 6 of 6 |
| Holder | Keys moved; on hard disks only from an excess of 27 ms | From 15 ms. The substitute reads a body from the overloaded server's disk with one seek, if that is faster than four or the disks are busy |
| Voter | Asked last | The same, by its [expected delay](expected-delay.md) |
| Source of ranges and repairs | Used as any other | Decoded around, while the disks have spare seeks |
| Gateway | Kept its clients | Its health checks have the header `X-Skerry-Overloaded`. HAProxy withdraws it while half of the servers remain, and `skerry bench` avoids it too |

The mean since the previous frame forgets a single pause at once. By calculation, the smoothed round trip would stay high for seconds on an idle link, and each pause would move keys for 30 s.

| Telling the proxy | Result, by reasoning |
|---|---|
| An agent check with a weight | Needs another port. Any weight above a sixth still gives the server 1% of the requests |
| Status 503 for readiness | Procedures that wait for readiness would stall, and the proxy takes it for a drain, which delays the detection of a stall by up to 20 s |
| **A header on status 200** | Chosen. Other load balancers are unaffected |

## Results

Cells are p99s in ms, of three seeds or runs. The server runs for a quarter of the time, in cycles of 40 ms. The windows start 3 to 5 s after that begins.

| Modelled hard disks, beside a paused server (`TestStarvedServer`) | GET | PUT | Range |
|---|--:|--:|--:|
| No starved server (26b5ff51) | 51; 52; 53 | 57; 57; 59 | 62; 68; 64 |
| **26b5ff51** | 73; 67; 75 | 68; 66; 62 | 89; 87; 79 |
| Its first 3 s | 135; 111; 101 | 164; 174; 178 | 129; 160; 113 |
| bf2beff4, built at f85148bb | 62; 63; 68 | 74; 69; 68 | 69; 110; 82 |
| That, but it keeps its clients | 99; 96; 105 | 137; 139; 114 | 147; 137; 137 |
| That, but it keeps its keys | 82; 82; 139 | 120; 104; 105 | 74; 139; 112 |
| That, but rounds and ranges use it | 80; 73; 98 | 68; 62; 62 | 85; 130; 113 |
| That, without any of the three | 135; 112; 172 | 154; 166; 147 | 164; 158; 190 |
| Before the change, one seed | 129 | 141 | 133 |

On modelled flash (`test/lagging`), the worst p99 of the other gateways stays at 9 ms, and is 35 ms without shedding.

| 16 real processes on tmpfs, stopped by signals (`scripts/bench-starved.sh`) | Healthy | Starved |
|---|--:|--:|
| Through HAProxy, 3,000/s on 16 cores: before | 27; 14; 12 | 49; 38; 38 |
| The same with bf2beff4, at the same time on the other 16 cores | 24; 14; 21 | 38; 34; 25 |
| Directly, 5,000/s on 10 cores, alternating: before | 39; 13; 24 | 92; 58; 66 |
| The same with bf2beff4 | 27; 38; 25 | 42; 32; 27 |

`leastconn` already hides a part of the delay, and the gain through HAProxy is within the range. In all three new runs there, the worst operation was DELETE, whose p99 is its second slowest of about 190.
It probably waits for the starved server to release a lock from before the move. That is not verified.

## What failed

bf2beff4 gave hard disks the limit of flash, 3 ms, because a moved key now cost one seek. With a server that ran for half of each 16 ms, that made no difference in the model: a GET had 56 to 57 ms with its keys moved, and 54 to 57 without.
I took that for "harmless", but the model has no noisy neighbours, and its disks had spare seeks.

On 16 shared machines with 150 million records and flash, at three times the peak, servers then shed 29 times in 6 minutes instead of once, at round trips of 7 to 18 ms. Ranges were decoded around them, and the other disks saturated:
211 and 287 ms at 37 and 22 MB/s, against 145 and 128 ms at 50 and 57. A change of the scheduler also lay between those runs. 26b5ff51 restores a higher limit, and ignores a responsive server's delay while the disks are busy.
A [later run](final-main-job.md#with-flash-and-150-million-records) on other machines had 162 to 166 ms at 36 to 45 MB/s.

## What stands in the way

- Detection takes 1 to 2 s, and a server that is slow only under its full load gets that load back after 30 s.
- On hard disks, a server with round trips below about 20 ms keeps its keys and clients. On busy disks, one range in 16 still waits for a starved server.
- On 48 shared machines, 10 servers were overloaded at any time, even when idle. Their clients now add a quarter to the others' load as gateways.
