# What 48 machines wait for

Status: current.

## Question

On 48 machines a read takes 14 ms where two round trips take 5, and the closed loop saturates with 40% of the cores idle. Which waits make up the difference,
which of them can a server remove, and which role of a starved machine sets the tail? One host cannot answer that: its round trips take microseconds,
each of its servers has 15 peers instead of 47, and all of them share the same cores.

The second run asks what the changes gain in the fault, beside a starved machine, at three times the load and at saturation.

**Method.** 48 virtual machines with 8 AMD EPYC vCPUs ran 12 disks each, as directories on one virtual device, with 100,000 keys. They share their hosts with other tenants,
differ in speed by up to a factor of 2, and reach each other through a tunnel on their own cores. A build of 6872dba8 with counters (28ea47e9, reverted by 1b78b050) timed every frame, call and commit.
It switched between variants every 2 s by the wall clock. Compare rows only within one group.

## Where the time goes: 6872dba8

| Mean, ms | 40,000/s | 120,000/s | Can a server remove it? |
|---|--:|--:|---|
| **GET, median; p99** | **18; 53** | **29; 401** | Limit: two empty requests in a row, 7; 102 from 24 generators, and 5; 25 from the quietest |
| The forward and its reply | 13.3 | 28.6 | |
| Of that, the validation | 6.4 | 11.9 | |
| One round trip of a validation | 5.8 | 10.8 | |
| Of that, both flush delays | 1.7 | 3.1 | Only by sending more packets |
| Both waits for a Go processor | 0.1 | 0.4 | |
| The handler | 0.01 | 0.00 | |
| **The rest: tunnels, and waits for a host's core** | **4.0** | **7.3** | It grows with the packets |
| **PUT of a new key, median; p99** | **26; 67** | **49; 438** | |
| Its round to 12 of 16 disks | 12.5 | 23.3 | |
| Of that, the wait for the aligned commit; the write and sync | 3.1; 1.7 | 5.4; 2.5 | Yes, for more commits |
| **GET and `If-Match` PUT, median; p99** | **40; 92** | **78; 705** | Six round trips and a commit |

| Cores of 8: median machine; 90%; last | 40,000/s | 120,000/s |
|---|--:|--:|
| Computing | 2.5; 2.9; 3.5 | 3.4; 3.7; 4.0 |
| Of that, Skerry | 1.5; 1.6; 1.7 | 2.0; 2.2; 2.3 |
| Waiting for the disk | 0.5; 0.8; 1.5 | 0.6; 0.8; 1.0 |
| Taken by other tenants | 1.1; 2.3; 3.4 | 1.0; 2.4; 3.9 |

| Calls to other servers, per request at 40,000/s | Count | Frames |
|---|--:|--:|
| Validations: 0.82 rounds to 5 peers | 4.13 | 8.3 |
| Writes: 0.17 commits to 15 peers | 2.55 | 5.1 |
| Forwards | 1.01 | 2.0 |
| Lock grants; shard reads; scans | 0.26; 0.11; 0.04 | 0.8 |
| Lease refreshes; polls of change logs; credits | 0.23; 0.22; 0.04 | 1.0 |
| Commit marks; releases and revocations. Marks already wait for another packet | 2.64; 0.34 | 3.0 |

Those frames and the pings take 9 socket writes a request, and 3.3 at 120,000/s. A request causes 1.7 and 0.6 log commits.

**Why the last ones were last.** Six to ten machines lost 2 to 5 cores to other tenants. Their cores look idle, but each wakeup waits for the host: a commit took 20 ms instead of 0.7 there,
and a forward 107 ms instead of 24. Every such machine is the gateway of 2% of the requests, so it sets the p99 even after it has given up its keys.

## Two causes of the saturation with idle cores

**The generators' links.** A machine receives about 250 MB/s, or 17,000 responses a second. With six generators at 100,000/s, four fell behind by seconds, while a forward's p99 was 50 ms.
The earlier 141,000/s came from eight generators, 17,600 each. All later runs use 24.

**Hot keys with two holders.** With those, 120,000/s gave the hottest manifests a p99 of 0.7 to 4.6 s, and the closed loop reached 153,000/s with most clients waiting for a few keys.
That resembles the [collapse](full-size-run.md#48-machines-and-the-ingest-on-fast-disks) whose logs were lost. One holder took 371 ms a request although its rounds took 38. There were four causes:

| Cause | Evidence | Fix |
|---|---|---|
| A relay ignored that a server had given up its keys | Such a server took write locks whenever one gateway called it slow | Gateways and relays share `forward.SelectHolder` |
| Each server judges *slow* by itself, so the second choice took over while most gateways stayed | 109 changes to slow of one server in a minute | A slow server keeps its keys until it gives them up |
| Servers with round trips of 8 ms filled the quarter that may give up its keys, while others at 50 ms could not | The holders of 6,000 requests a second were among the slowest machines | Only servers with at least half of one's own delay count |
| A body's load lost against the holder's **own** next commit, and that broke the lock. The new lock again had no body. After three failures a read went to another holder | 533 acquisitions of one key at one server, and 99 at a second, all for forced reads | The lock stays, and the read is validated again |

| In virtual time: 16 servers, 1,500 requests/s for one key | Before | After |
|---|--:|--:|
| The first choice is overloaded, and one gateway's link to it is slow: longest request, ms | 107 to 2,610 | 45 to 48 |
| The slow link leads to its successor instead, where a round trip takes 250 ms | 476 to 2,370 | 489 to 507 |
| A holder pauses once: runs of 9 in which the key still takes new locks 4 s later | 3 with the first two fixes | 0 |

On the machines, the first fix alone gave 3.0 s against 4.6 s in alternating windows of 6 s, which were too short for the queues to drain. The first three gave 0.6 s in the next run.

## What did not help

Median; p99 in ms. The p99 of single windows varied by a factor of 2, so only the medians show differences.

| 40,000/s, 8 s each | GET | PUT | GET + `If-Match` PUT | Socket writes/s | Busy cores |
|---|--:|--:|--:|--:|--:|
| Unchanged | 18.2; 53 | 26.4; 67 | 40; 92 | 7,500 | 2.5 |
| No flush delay | 16.9; 57 | 24.8; 67 | 38; 95 | 11,900 | 2.8 |
| The same, and the caller writes to the socket itself | 18.7; 78 | 27.4; 88 | 43; 119 | 13,200 | 2.8 |
| Each connection's goroutine writes at once | 17.9; 110 | 26.4; 120 | 40; 156 | 11,900 | 2.8 |
| Commits start at once | 19.5; 68 | 24.6; 77 | 42; 114 | 7,400 | 2.8 |
| That, and a connection writes at most once a millisecond | 17.9; 71 | 23.3; 81 | 38; 110 | 9,900 | 3.0 |
| Commits at once, and the caller writes | 18.7; 89 | 24.1; 96 | 40; 141 | 13,200 | 3.0 |
| **That without any validation, which is unsafe** | 10.2; 50 | 20.2; 74 | 25; 89 | 8,500 | 2.8 |
| | | | | | |
| Unchanged, 20 minutes later | 20.0; 147 | 31.2; 147 | 43; 233 | 7,200 | 2.7 |
| `GOMAXPROCS=4` | 19.7; 168 | 30.7; 184 | 43; 344 | 7,200 | 2.6 |
| Commits at once | 18.9; 190 | 26.6; 217 | 40; 340 | 7,200 | 3.0 |

| 120,000/s, 6 s each; medians | GET | PUT | Socket writes/s | Commits/s |
|---|--:|--:|--:|--:|
| Unchanged | 29.2 | 48.6 | 8,100 | 1,460 |
| No flush delay | 35.3 | 56.8 | 18,700 | 1,330 |
| Half of the write budget | 28.9 | 45.1 | 5,800 | 1,470 |
| Commits at once | 27.9 | 41.5 | 8,100 | 3,380 |

- **My wrong guess** was that the flush delay explains the gap between 5 and 14 ms. It is 3.3 ms of a read, and the network takes most of it back when the packets double.
- **Commits at once** take 2 to 7 ms off the median PUT, for 0.3 to 0.4 cores and no gain in the p99. Alignment [gained most](blocking-disk-calls.md#aligned-commits) on a device that is short of operations, so it stays.
- **Validating beside the forward was not built.** The unsafe row bounds its gain at 8 ms of a read, but that row also lacks 45% of the frames. A gateway's validations go to 47 peers instead of 5, and would share no packets.
  By estimate that adds 5,000 socket writes a second, which leaves about 4 ms at 40,000/s and a loss at 120,000/s.

## Which role of a starved machine sets the tail

A real-time process took 9 ms of every 12 on each core of one machine, at 6872dba8 and 40,000/s. Each row is one window of 10 to 14 s.

| Role | Worst p99, ms | p99 of GET |
|---|--:|--:|
| Before the starvation, by windows of 2 s | 93 to 174 | |
| All roles; it had given up its keys, and got them back through relays | 250 to 1,540 | 121 |
| Only a voter: no client uses it | 133 | 85 |
| Behind HAProxy, which sent it 45% of a normal share; at 23 of 24 generators | 91 to 166 | |

The last generator was itself starved. One further mistake was mine: two runs overlapped for some seconds on the same keys, and each reported the other's manifests as stale.
All of the examples began in the second in which the later run started, and no other run on those machines had a wrong answer.

## Result: 6ebdbb3e against 6872dba8

Alternating runs on other machines of that kind, with 24 generators. Other tenants took 1 to 2 cores of the median machine, and 4 to 5 of the worst five. The new commit also has the
[avoidance of overloaded servers](starved-server.md), which its generator follows as HAProxy does. No run separates that from the four fixes.
The *fault* is a paused server and a replaced disk whose rebuild is small. In the first old run that disk stayed offline.

| Each run | 6872dba8 | 6ebdbb3e | Target |
|---|--:|--:|---|
| Two empty requests in a row at 40,000/s: p99, ms | | 64; 61; 64 | |
| **Worst p99 in the fault, 12 s at 40,000/s** | 2,359; 631; 2,785 | **125; 117; 180** | Twice the first row: **met in 2 of 3** |
| The next 12 s, with a starved machine too | 803; 2,916; 1,311 | **147; 170; 397** | Three times: **met in 2 of 3** |
| Longest time that a manifest was unwritable, s | 2.3; 2.7; 2.9 | 0.3; 0.4; 0.6 | |
| **Worst p99 in 12 s at 120,000/s** | 10,879; 8,258; 3,736 | **688; 639; 688** | 150: **missed** |
| Its failed operations | 8,365; 69; 3 | 0; 0; 0 | |
| Its longest unwritable time, s | 14.3; 7.0; 13.5 | 2.2; 2.1; 1.5 | |
| **14,400 closed-loop clients for 8 s, thousands a second** | 121; 117; 90 | **138; 148; 153** | 250: **missed** |
| Their worst p99, ms | 4,915; 4,850; 13,763 | 1,819; 606; 549 | |

The limit in the first row was 26 ms on the quieter machines of an earlier day, so the ratios say more about these machines' noise than about a low latency.
Two further runs of the new commit were discarded and repeated at the end. My script had given their generators two start times, so that they ran as two benchmarks on the same keys and reported each other's manifests as stale.
The 18 runs with one start time had no wrong answer.

| 6ebdbb3e, second run | The fault | 120,000/s |
|---|--:|--:|
| Median; p99 in ms: GET | 20; 71 | 53; 324 |
| PUT of a new key | 37; 98 | 86; 475 |
| GET and `If-Match` PUT | 44; 117 | 113; 639 |
| Worst p99 at the median generator; at 90%; at the last | 102; 141; 219 | 639; 737; 762 |
| Cores of 8 at the median machine; 90%; the last: computing | 2.7; 3.2; 4.6 | 3.7; 4.4; 4.8 |
| Of that, Skerry | 1.5; 1.7; 2.0 | 2.4; 2.8; 3.0 |
| Waiting for the disk | 0.6; 0.8; 1.5 | 0.6; 0.8; 1.1 |
| Taken by other tenants | 1.3; 4.5; 5.2 | 1.4; 4.6; 5.2 |
| Packets sent a second, median machine | 11,700 | 18,500 |

**What stands in the way.** The servers still wait, and a request costs the same CPU time and packets as before. At 120,000/s they spend under a third of a validation's round trip in their own queues.
The rest is in the tunnels and the hosts, and every variant that sent sooner made it longer. Only a quarter of a group may give up its keys, so further starved machines remain holders.
Machines with their own cores were not measured.

## One host

16 servers of 4 disks on tmpfs and 1,000 closed-loop clients shared an idle machine with 32 vCPUs. 6872dba8 served 43,500, 39,900 and 47,300 requests/s beside a profiler, at 533 to 596 µs in the servers and 66 to 77 in the generator.
Three runs of 813bf051 with throwaway switches alternated with those, and had each variant for 4 s.

| Variant | Requests/s in each run |
|---|--:|
| As committed: a small response takes one socket write | 47,100; 44,900; 41,300 |
| Two writes for a body above 4 KiB, as before | 46,900; 42,300; 46,100 |
| Half of the write budget between servers | 43,700; 35,600; 40,400 |
| Commits aligned every 3 ms, also on tmpfs | 47,400; 40,500; 42,700 |
| Both, with 4 ms | 46,100; 36,300; 46,900 |
| `GOMAXPROCS=3` instead of 4 | 42,000; 36,300; 46,400 |
| No spare validator | 43,500; 35,800; 37,000 |

**The target of 75,000 is missed, and no variant gains more than the noise.** The single write stays, because it saves a system call for each such response, and up to four with TLS. I had estimated 3%.

| 6872dba8, % of the servers' CPU time | HTTP and S3 | Reading from peers, with their handlers | Writing to peers | Workers | Log commits | Scheduler | Allocation, within those |
|---|--:|--:|--:|--:|--:|--:|--:|
| First run | 33 | 29 | 12 | 10 | 7 | 5 | 6 |

The target needs 40% less time for each request. That is more than the whole gateway, and sharing validations between keys could save only a part of their 6%.
