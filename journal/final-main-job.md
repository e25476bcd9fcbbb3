# The main job: the final measurement

Status: current. It compares commit 11e8f062 with the released 8726206. **No physical disk was measured. No answer was wrong, and no request to 11e8f062 failed.**
The later fixes of erasures, refused writes, reads without a quorum and changes of versioning were not measured.

## Questions for separate machines

1. Do the figures at [full size](full-size-run.md) hold in three separate runs, when 8726206 alternates with them on the same machines? Each commit had only one run, on machines of its own. What does a versioned bucket cost there?
2. How does the same commit compare with 8726206 on [48 machines](waits-on-48-machines.md), in the fault, at three times the peak load and at saturation?

One host cannot answer them: it cannot hold the 16 indexes, and has neither the round trips nor the 47 peers.

## Full size

**Method.** That of the [first run](full-size-run.md): 16 shared machines with 8 vCPUs and a client, 50 million records a disk, and no encryption or log compaction. Every run has a new seed and seeds its disks again.
One such cluster ran run 1, 8726206 and run 4. Another ran 8726206, run 2, 8726206 and run 3. Up to 72 further machines of ours ran the second question meanwhile.
The harness was `test/harddisk/full-size` with a shorter list of windows. They have 30 s, with scrapes and a console unless stated. **The data was not packed:** it is seeded unpacked, and the first pass begins after an hour.

### Where the time goes

Cells are the worst p99 in ms, at the rebuild's MB/s. The limits come from `seek-model.py`, which has only the disks.

| Job | Limit | Target | Run 1 | Run 2 | Run 3 | Run 4 | | 8726206, each run |
|---|--:|--:|--:|--:|--:|--:|---|--:|
| Healthy | 39 | | 139 | 145 | 141 | 145 | | 15,335; 15,204; 4,391 |
| **The main job, first window** | 65 at 60 | 100 at 60, then 80 | **145 at 46** | **145 at 47** | **135 at 50** | **143 at 48** | **Missed** | **12,321 at 5; 5,046 at 10; 10,355 at 6** |
| Its failed requests | | None | 0 | 0 | 0 | 0 | | 2.2%; 2.2%; 5.6% |
| **Later windows** | | | **130 at 57** | **143 at 46; 133 at 54** | **133 at 52** | **174 at 55** | **Missed** | |
| Without scrapes and console | | | 118 at 52 | | 156 at 53 | 119 at 54 | | |
| The next window, over that one | 1 | 1.1 | 1.104 | | 0.85 | 1.46 | **Met in 1 of 3** | |
| Twice the load | | 150 at 30 | 176 at 30 | | 170 at 26 | 209 at 25 | **Missed** | |
| Three times the load | | No failure | 299 at 7.5 | | 315 at 8.7 | 324 at 12 | Met | |
| A versioned bucket | | 1.3 times | | 135 at 60; 150 at 49; 143 at 55 | | | Met in one run | |
| The fault while the disk copies records | | | 152 | | 127 | 135 | | |
| The same without scrapes and console | | | 125 | | 160 | 147 | | |

| Job | Limit | How the limit is counted | Target | Each run | | 8726206 |
|---|--:|---|--:|--:|---|--:|
| Index of a disk, GB | | | 6 | 5.8 | Met | 14.4 |
| Restart of all servers until the first PUT, s | 28 | 5.8 GB at 209 MB/s | 60 | 44; 43; 42; 41 | Met | 52; 53; 53 |
| The same after 60 s of tiny PUTs at 20,000 to 22,000/s | 28 | The same | 60 | 49; 44; 45 | Met | |
| Comparing two equal indexes, s | 60 | One core hashes a million keys a second | 300 | 194; 148; 158 | Met | |
| From a replacement until the disk votes, hours | 1.1 | 230 GB at 60 MB/s | 2 | 1.9; 1.5; 1.7 | Met by extrapolation | |

The last row extrapolates 7,200, 9,100 and 8,400 records/s over 160 s, after a first scan of about 45 s. That is 2 to 3% of the copy. With a server paused as well, the rates were 2,800, 4,400 and 6,500.
The seeded index of 8726206 had 16.2 GB in the first run. We did not examine the difference, which favours that commit.

| Phase, seconds; each run | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| Seeding, which is not part of the job | 127; 129; 127; 127 | 172; 153; 150; 175 | 198; 201; 151; 181 |
| Restart: ready | 44; 43; 42; 41 | 47; 44; 43; 41 | 47; 56; 44; 42 |
| Restart after the PUTs: ready | 49; 44; 45 | 55; 44; 45 | 55; 56; 46 |

The next two tables show run 4, whose first window is the median of the nine. The rows of 8726206 are from its median run.

| Requests, ms: median; p99 | GET | HEAD | Range | PUT of a new key | GET of a manifest | GET and `If-Match` PUT |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 13; 88 | 8; 40 | 49; 145 | 52; 99 | 7; 44 | 50; 117 |
| **The main job** | 20; 118 | 12; 55 | 55; 143 | 75; 124 | 10; 49 | 73; 137 |
| Twice the load | 14; 170 | 9; 44 | 65; 199 | 102; 152 | 8; 36 | 89; 152 |
| The main job at 8726206 | 18; 9,306 | 8; 4,456 | 614; 10,355 | 94; 229 | 7; 71 | 86; 180 |

| Mean disk, % of the time | Small reads | Commits | Extents | Index | Log: sequential reads; large writes | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 29 | 47 | 0 | 5 | 5; 3 | 11 |
| **The main job** | 37 | 24 | 26 | 2 | 0; 1 | 9 |
| Its rebuilt disk | 22 | 30 | 31 | 6 | 0; 2 | 8 |
| Twice the load | 62 | 16 | 15 | 2 | 0; 2 | 4 |
| Three times the load | 73 | 10 | 11 | 1 | 0; 1 | 3 |
| The record copy | 33 | 44 | 0 | 2 | 12; 0 | 8 |
| Restart | 1 | 1 | 0 | 87 | 0; 0 | 12 |
| The main job at 8726206 | 28 | 16 | 8 | **43** | 3; 1 | 3 |
| **Slowest 1% of the main job's GETs, ms of 137** | 53 | 32 | 26 | 2 | 0; 4 | 21 |
| **Of its ranges, ms of 176** | 68 | 43 | 43 | 2 | 0; 1 | 16 |
| **Of its writes, ms of 141** | 49 | 35 | 37 | 4 | 0; 1 | 14 |

In that window the median machine computed on 1.2 of its 8 cores (90%: 1.6), of which the server had 0.6, and sent 40 MB/s (90%: 55). Other tenants took 0.3 cores of it, and 2.8 at 90%. **The machines are on disk.**

**Why the last ones were last.**

- A slow request waits for small reads, commits and reads of the rebuild, in about their shares of the disk. No single cause dominates.
- The machines add a tail of their own. A cached GET of a manifest needs no disk, and had a p99 of 27 to 85 ms. In the window with 27, GETs and ranges took 104 ms; the window with 85 is the one with 174.
- The start of the pause is slow. In the later windows of runs 1, 3 and 4, the first second had a worst p99 of 260, 209 and 303 ms.
- Ranges were the slowest operation of all four healthy windows, and of all four first ones. The warm-up reads no large object, so uncached layouts are the probable cause. No run isolates it.
- DELETE was the slowest in five of the other windows at the peak load. Its p99 is the third slowest of about 270 requests.

### What stands in the way

- **The main job** takes 143 ms at 50 MB/s in the median, which is 2.2 times its limit. The disks are 89 to 95% busy, so a faster rebuild costs latency, and the reverse. An idle host with a million records has [99 to 102 ms at 67 to 71 MB/s](rebuild-headroom.md#result-on-one-idle-host).
  That part is the queue of small reads. The other 40 ms come with these machines or with the size, and no run separates the two. Index lookups take only 0 to 2% of a disk.
- **The single run of 26b5ff51 was better,** with 98 to 135 ms at 52 to 60 MB/s, and none of these nine windows reaches its median. Its cached GET had a p99 of 18 to 50 ms, so its machines were quieter.
  The choice of a repair's decoder also changed since. The two commits did not alternate, so a regression is not excluded.
- **Twice the load:** small reads take 62% of a disk, and 112 to 128 ms of the slowest GETs.
- **Monitoring:** windows differ by more than the target's 10% without it too. In the window with 1.46, the slowest seconds were among the first four, before any scrape.

**The versioned bucket** is that of run 2, whose versioning was enabled after its three windows. The median worst p99 was 143 ms before and after, and the p99 of a new key's PUT rose from 122 to 139 ms.
The servers used 9.2, 8.6 and 9.2 cores before, and 8.7, 8.6 and 8.8 after. At this rate, most of that does not depend on the requests: a saturated host needs [1.4 to 1.7 times the CPU time](final-transfers.md), which misses the target.
The seeded objects have one version each, and the others had two minutes to accumulate theirs.

### With flash and 150 million records

The [last such run](flash-body-cache.md#the-run) had a regression, whose [fix](starved-server.md#what-failed) had not run at this size. One run of 11e8f062 followed run 3 on its machines, without 8726206:
`--scale 3 --memory-ratio 0.3333 --flash DIRECTORY --zipf-exponents 1.1 --load-factors 2,3 --repeats 3 extents`. Flash was XFS in a sparse file on the virtual disk, and the body cache was on tmpfs. About 20% of the small GETs missed it.

| Each window | Limit | Target | Worst p99 in ms, at the rebuild's MB/s | | With the regression, on other machines |
|---|--:|--:|--:|---|--:|
| Twice the load | 89 at 57, without a cache | 90 at 55 | 115 at 68; 150 at 75; 130 at 62 | **Missed** | 133 at 69; 104 at 79; 137 at 68 |
| Three times the load | 87 at 62 | 110 at 50 | 166 at 36; 162 at 45; 162 at 45 | **Missed** | 211 at 37; 287 at 22 |

| Mean disk, third windows, % of the time | Small reads | Extents | Commits | Idle |
|---|--:|--:|--:|--:|
| Twice the load | 50 | 33 | 1 | 16 |
| Three times the load | 68 | 25 | 1 | 7 |
| Slowest 1% of the ranges at three times, ms of 194 | 139 | 37 | 3 | 16 |

At three times the load the disks are busy with small reads, and ranges are the slowest operation. Before the regression, that load had 145 ms at 50 MB/s and 128 at 57, so the fix is not shown to restore all of it.
At twice the load the machines add much of the tail: HEAD and LIST, which need no hard disk, had a p99 of up to 54, 88 and 123 ms, and other tenants took at least 3.5 cores of the two worst machines. A restart of all servers took 1.2 s.

## 48 machines

**Method.** That of the [earlier runs](waits-on-48-machines.md): 8 vCPUs and 12 directories a server, 100,000 keys, default settings and no emulator. 24 machines with 4 vCPUs ran the generator of 11e8f062. The commits alternated, each time on new data.
One server is paused for 48 s, and the percentiles omit up to 663 requests that were sent to it. The replaced disk receives 1.2 to 1.3 GB in that time, so the later windows may have no rebuild. The two higher loads follow without a fault.
In the first run of 11e8f062, no request reached the paused server, probably because the generators already avoided it as overloaded.

| Worst p99 in ms; each run | 11e8f062 | 8726206 | Target | |
|---|--:|--:|--:|---|
| The limit: two empty requests in a row, at 40,000/s | 25; 60; 36 | | | |
| Healthy, 10 s at 40,000/s | 102; 143; 65 | 446; 3,506; 315 | | |
| **The fault, first 12 s** | **125; 158; 92** | 434; 2,818; 184 | | |
| That, over the limit | 5.1; 2.6; 2.6 | | 2 | **Missed** |
| The next 12 s, while one machine has a quarter of its CPU time | 75; 172; 82 | 154; 3,965; 680 | | |
| That, over the limit | 3.04; 2.8; 2.3 | | 3 | **Met in 2 of 3** |
| 10 s without a scrape | 65; 129; 68 | 193; 15,073; 195 | | |
| The next 10 s, with all servers scraped at once | 74; 76; 87 | 5,702; 6,095; 5,702 | | |
| That, over the previous row | 1.14; 0.59; 1.28 | 30; 0.4; 29 | 1.1 | **Met in 1 of 3** |
| Failed requests in all these windows | 0; 0; 0 | 0; 4,720; 0 | | |
| Longest time that a manifest was unwritable, s | 0.3; 0.4; 0.3 | 6.1; 6.3; 7.9 | | |
| **12 s at 120,000/s** | **143; 174; 164** | 1,065; 713; 1,163 | 150 | **Met in 1 of 3** |
| **14,400 closed-loop clients for 8 s, thousands of requests/s** | **201; 190; 176** | 149; **268; 232** | 250 | **Missed** |
| Their worst p99 | 565; 1,278; 1,442 | 4,653; 565; 958 | | |
| Their longest unwritable time, s | 1.3; 2.8; 4.3 | 5.9; 1.8; 1.3 | | |

| 11e8f062, first run | The fault | 120,000/s | Closed loop |
|---|--:|--:|--:|
| Median; p99 in ms: GET | 16; 75 | 23; 97 | 53; 215 |
| PUT of a new key | 27; 94 | 32; 111 | 71; 262 |
| GET and `If-Match` PUT | 35; 125 | 48; 143 | 116; 565 |
| Worst p99 at the median generator; at 90%; at the last | 119; 135; 166 | 122; 139; 324 | 565; 655; 721 |
| Cores of 8 at the median machine; 90%; the last: computing | 2.4; 3.5; 3.9 | 3.6; 4.0; 4.5 | 3.6; 4.9; 4.9 |
| Of that, Skerry | 1.4; 1.6; 2.1 | 2.2; 2.3; 2.5 | 2.2; 3.1; 3.3 |
| Waiting for the disk | 0.3; 1.1; 1.5 | 0.3; 0.5; 0.7 | 0.2; 0.6; 0.9 |
| Taken by other tenants | 0.9; 2.9; 3.4 | 0.6; 1.9; 3.8 | 0.5; 1.9; 3.5 |
| Sent, MB/s | 39; 73; 78 | 118; 137; 153 | 130; **244; 255** |

**The machines wait, for the network and for their hosts.** The last ones lost 3.4 to 5.2 cores to other tenants in the three runs.

### What stands in the way

- **The fault:** the slowest operation needs [six round trips and a commit](waits-on-48-machines.md#where-the-time-goes-6872dba8), where the limit has two. Its median is 31 to 41 ms against 4.5. Without any fault it already has 1.8 to 4.1 times the limit's p99.
- **Scrapes:** the second in which they began had a worst p99 of 69, 79 and 102 ms, within the range of its neighbours. Windows of 10 s cannot resolve 10% on these machines. At 8726206 that second had over 6,400 ms in all three runs.
- **120,000/s:** the same operation sets the result, with a median of 48 to 53 ms and over 3 idle cores on the median machine.
- **The closed loop:** 17 to 21 of the 48 servers declared an overload within 30 s, and lost their clients. About half of the servers then sent less than half as much as the busiest, which sent 208 to 255 MB/s.
  A machine's link receives [about 250 MB/s](waits-on-48-machines.md#two-causes-of-the-saturation-with-idle-cores); we did not measure its limit for sending.

**My wrong guess** was that avoiding those servers costs the rate, since 8726206 was faster in two pairs of three. That was a third question for separate machines, and 48 others answered it.
Windows with and without the avoidance alternated on one cluster. 8726206 ran after them.

| Closed loop, each window | Thousands of requests/s | Worst p99, ms | Longest unwritable time, s |
|---|--:|--:|--:|
| 11e8f062 | 189; 199; 215 | 459; 430; 344 | 1.0; 1.2; 0.9 |
| The same, but the generators ignore `X-Skerry-Overloaded` | 172; 190; 175 | 1,917; 1,671; 1,769 | 7.7; 4.1; 4.0 |
| 8726206 | 160; 192; 164 | 2,458; 1,360; 3,637 | 5.9; 2.4; 7.4 |

The avoidance helps there. In all six windows each, 11e8f062 has 176,000 to 215,000 requests/s, and 8726206 has 149,000 to 268,000. **No gain in the highest rate is shown, and the old commit's two best runs are unexplained.**
