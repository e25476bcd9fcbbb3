# The main job at full size

Status: current.

Every earlier figure had 100,000 short keys, a cached index and no monitoring. The user has 50 million records on each disk. Runs with one of those conditions at a time
suggested that the design does not hold, but none had all of them. So the measurement came first: `test/harddisk/full-size`.

The question for separate machines was how the main job runs with 50 million records on each of 16 disks. One host cannot answer it, because the indexes alone take 260 GB.
The later runs ask whether the index stays cached there, what a change of the scheduler gains beside real machines' delays, and what half of the memory costs.

**Method.** 16 virtual machines with 8 AMD EPYC vCPUs and 32 GiB each run one server on one emulated `datasheet` disk, in a cgroup of 11.5 GB. Another sends `pipeline` at 1,111 requests/s.
The machines share their hosts with other tenants, and differ in speed by up to a factor of 2. Their network is a tunnel with a round trip of 2 ms. **No physical disk was measured.**
The [README](../test/harddisk/README.md#full-size) lists what the run does not model: above all encryption, log compaction and interleaved uploads.

## Where the time goes: commit 8726206

One run. No answer was wrong. A request gets three attempts of 5 s, so **15 s means that over 1% of an operation failed.** The *fault* is a paused server and a disk that is being rebuilt.

| Job | Measured | Limit | How the limit is counted |
|---|--:|--:|---|
| Healthy: worst p99 | 12 s; 15 s without monitoring, just after the warm-up | 39 ms | `seek-model.py`, with a resident index |
| **The main job: worst p99** | **15 s, and 6% of the requests fail** | 65 ms | The same, at 60 MB/s |
| Its rebuild of extents | Did not begin within 5 minutes | 152 MB/s | All remaining disk time, without a seek |
| The fault while the disk copies records | 15 s, and 12% fail | | |
| From a replacement until the disk votes | 1,675 records in 3 minutes; its own estimate was 299 h | 64 minutes | 230 GB of inline shards at 60 MB/s |
| Comparing two equal indexes | No measurable progress in 60 s | 1 minute | One core hashes a million keys a second |
| Restart of all servers | 52 s | 36 s | The 7.5 GB of index that fit in memory, at 209 MB/s |
| The same after 60 s of tiny PUTs at 12,700/s | First PUT after 226 s. **No server was ready after 240 s** | 36 s | The same |
| Index of a disk | 16.2 GB | 7.5 GB | The memory that it may fill |

| Phase, seconds | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| Seeding, which is not part of the job | 151 | 189 | 212 |
| Restart: ready | 52 | 53 | 54 |
| Restart after the PUTs: disk opened | 55 | 61 | 65 |
| Restart after the PUTs: disk votes | 223 | Over 240 | Over 240 |

| Requests, ms: median; p99 | GET | HEAD | Range | PUT of a new key | GET of a manifest |
|---|--:|--:|--:|--:|--:|
| Healthy | 13; 5,898 | 9; 4,522 | 270; 9,437 | 92; 127 | 7; 26 |
| The main job | 30; 15,335 | 15; 15,204 | 242; 15,204 | 102; 166 | 10; 48 |

| Mean disk, % of the time | Index lookups | Small reads | Commits | Sequential reads of the index; of the log | Idle |
|---|--:|--:|--:|--:|--:|
| Healthy | **52** | 26 | 17 | 2; 0 | 3 |
| The main job | **46** | 33 | 15 | 0; 2 | 3 |
| Its rebuilt disk | **72** | 13 | 15 | 0; 0 | 1 |
| Restart | 13 | 1 | 1 | 72; 0 | 13 |
| Restart after the PUTs | 23 | 5 | 2 | 19; **39** | 11 |
| The holder's disk, during the slowest 1% of the main job's GETs | **63** | 21 | 10 | 0; 2 | 3 |

In the main job the median machine computed on 1.2 of its 8 cores (90%: 1.6), of which the server had 0.6, and it sent 3 MB/s (90%: 4). **The machines were on disk, for index lookups.**
Each disk made 77 read seeks a second. With a cached index, the small reads of that load need 29.

**Why the last ones were last.**

- The slowest requests waited in the queue of a saturated disk. All were at least 85% busy, so no machine stands out. Writes and cached manifests look nothing up, and their p99 stayed below 300 ms.
- The rebuild and the comparison look up each key on several disks, in the same queue. They starve, and so does `status`: it reported `unavailable` in 36 of the 38 polls during
  the comparison and the copy of records, while 90% of the requests succeeded.
- After the PUTs, three disks voted within 12 s of opening. The others read their peers' logs, and looked up the keys in an index that was half on disk.
- The last machines in the seeding had slower or busier hosts. Other tenants took up to 3.9 of a machine's 8 cores, and 3 to 8% of the emulator's timers were over 1 ms late.

So each disk must get less to do: the index has to fit in memory, and catching up must not cost a lookup for each key. Scrapes, which stop a cluster with a small index, made no visible difference here.

## Where the time goes: commit 95bcb5ed

This is after the compression and packing of the index, digests, the bulk copy, and the bounded status. One run on the same machines, with a new seed; the main job has three windows of 30 s.
No answer was wrong, and no request failed. Each fault window omits the 22 to 35 attempts that went to the paused server.

| Job | 8726206 | Measured | Limit | Target | |
|---|--:|--:|--:|--:|---|
| Healthy: worst p99 | 12 s | 104 ms; 152 just after the warm-up | 39 ms | | |
| **The main job: worst p99, at the rebuild's MB/s** | 15 s at 0 | **147 at 40; 133 at 52; 118 at 49** | 65 at 60 | 100 at 60 | **Missed** |
| The same without scrapes and console | 15 s at 0 | 131 at 44; 133 at 49; 162 at 45 | | | |
| With them, over without: medians | | 1.0 | 1 | 1.1 | Met, with one disk a server |
| The fault while the disk copies records | 15 s | 244 ms; 209 without monitoring | | | |
| From a replacement until the disk votes, extrapolated from 90 s | 299 h | **4.6 h, at 3,000 records/s; 12 h in the fault** | 64 minutes | 2 h | **Missed** |
| Comparing two equal indexes | No progress | 246 s | 1 minute | 5 minutes | Met |
| Restart of all servers | 52 s | 41 s | 28 s for 5.8 GB | 60 s | Met |
| The same after 60 s of tiny PUTs at 18,900/s | Over 240 s | 47 s | 28 s | 60 s | Met |
| Index of a disk | 16.2 GB | 5.8 GB | | 6 GB | Met |

| Phase, seconds | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| Seeding | 137 | 192 | 201 |
| Restart: ready | 41 | 43 | 43 |
| Restart after the PUTs: ready | 47 | 47 | 47 |

The next two tables show the main job's second window, which is the median one.

| Requests, ms: median; p99 | GET | HEAD | Range | PUT of a new key | GET of a manifest | GET and `If-Match` PUT |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 14; 77 | 9; 40 | 36; 104 | 45; 81 | 9; 41 | 47; 104 |
| The main job | 13; 108 | 9; 38 | 47; 114 | 79; 113 | 9; 40 | 77; 133 |

| Mean disk, % of the time | Small reads | Commits | Extents | Index: lookups; sequential | Log: sequential reads; large writes | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 22 | 55 | 0 | 3; 4 | 0; 4 | 13 |
| The main job | 35 | 22 | 29 | 2; 0 | 4; 1 | 7 |
| Its rebuilt disk | 19 | 32 | 31 | 1; 0 | 0; 7 | 8 |
| The comparison | 30 | 41 | 4 | 6; 1 | 5; 2 | 10 |
| The record copy | 31 | 35 | 0 | 12; 1 | 11; 0 | 11 |
| Restart | 1 | 1 | 0 | 13; 74 | 0; 0 | 11 |
| **Slowest 1% of the main job's GETs, ms of 124** | 55 | 26 | 25 | 4; 0 | 3; 1 | 10 |
| **Of its writes, ms of 130** | 43 | 28 | 40 | 3; 0 | 5; 1 | 9 |

The median machine computed on 1.3 of its 8 cores (90%: 1.8), of which the server had 0.6, and it sent 44 MB/s (90%: 50). **The machines are still on disk, but now for the work that a small index needs too:**
29 small reads, 20 commits and about 80 MB of extents a second.

**Why the last ones were last.**

- A slow request waits for four or five small reads, two commits and one or two reads of the rebuild. No single cause dominates.
- The machines add a tail of their own. A cached GET, which needs no disk, had a p99 of 40 ms, against 14 ms when 16 servers shared one such machine. In the window with 118 ms, other tenants took at most
  1.2 cores of any machine, and that p99 was 26 ms. In the other five they took up to 2.7 to 4.4 cores. The two disks that idled for 20% of the second window were on its two most starved machines.
- One of the two last machines in the restart was also the most starved.

**What stands in the way.**

- *The main job* is twice its limit. With 100,000 keys on one idle host, 8726206 had 98 ms at 60 MB/s and a similar division of the disks' time, so half of the distance is not due to the size.
  How much of the other 35 ms is due to these machines is not measured at the full count.
- *The record copy* gets 7% of a source's scheduled time, and runs near the pacer's floor of 3,300 records a second. Two hours need 7,000. Meanwhile positions 3 to 6 make 39 small reads a second
  and the others 22, probably because those four serve all GETs of the replaced disk's keys.
- *The index fits, but does not stay.* The server's resident memory grew from 1.9 to 3.3 GB as its caches filled, and pages of the log compete for the rest. One pass of the preloader
  had to read 0.1 to 0.9 GB again, and 1.7 GB after the comparison. In the record copy, index lookups took 12% of the mean disk, and 50% on the server that had been paused. A run of hours may be worse than these minutes.
  (That cause was [a wrong guess](index-residency.md#the-wrong-guess).)

**A tenth on one host** (95bcb5ed, 32 vCPUs that other tenants also used, one run) had 92 ms healthy, and 141 ms at 41 MB/s in the main job; 76 ms, and 158 at 52, without monitoring. It takes 5 minutes.
Its servers grew to 1.2 GB in the fault, so index lookups took 6 to 9% of a disk. It is therefore somewhat harsher than the full count.

## Where the time goes: commit 51f2e938, with the scheduler of e19d394a

This is after [the scheduler's deadlines](disk-deadlines.md), [the marking of the index](index-residency.md), the new copy of records and the cheaper ingest. One run of `--repeats 3` on other such machines, with a new seed.
No answer was wrong. **These machines were worse than the earlier ones:** a cached GET, which needs no disk, had a p99 of 77 to 101 ms instead of 26 to 40, and one machine lost about 4.5 of its 8 cores throughout.
Up to 54 further machines of ours ran other tests during the comparisons. This run does not show what the changes gained. The last column does, but it has a tenth of the records.

| Job | Measured | Limit | Target | | A tenth on one idle host |
|---|--:|--:|--:|---|--:|
| Healthy: worst p99 | 170 ms | 39 ms | | | |
| **The main job: worst p99, at the rebuild's MB/s** | **201 at 34; 197 at 21; 178 at 34** | 65 at 60 | 100 at 60 | **Missed** | 92 to 100 at 59 to 69 |
| The same without scrapes and console | 186 at 40; 217 at 36; 158 at 29 | | | | |
| With them, over without | 1.08; 0.91; 1.13 | 1 | 1.1 | **Met in 2 of 3** | |
| The main job with half of the index in memory | **438; 389; 344 ms, and 28; 9; 2 requests failed** | | 250, no failure | **Missed** | |
| Index of a disk | 5.8 GB | | 6 GB | Met | 0.58 GB |
| Restart of all servers until the first PUT | 46 s; 44 s | 28 s | 60 s | Met | 5 s |
| The same after 60 s of tiny PUTs at 15,000/s | 49; 52; 52 s | 28 s | 60 s | Met, but in two of all five the last server needed 61 or 62 s | |
| Comparing two equal indexes | 288; 249; 264 s | 1 minute | 5 minutes | Met | |
| From a replacement until the disk votes, extrapolated from 110 s | **2.8 h, at 5,000 records/s,** after a first scan of about 115 s | 64 minutes | 2 h | **Missed** | |
| The fault meanwhile | 213 ms at 1,300 records/s; 254 ms without monitoring | | | | |

The six windows at a tenth had two [neighbouring settings](disk-deadlines.md#the-scheduler) of the scheduler, and not the final one.

| Phase, seconds | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| Seeding | 157 | 214 | 221 |
| First restart: ready | 46 | 52 | 61 |
| Restart after the PUTs, the slowest of three: ready | 53 | 56 | 62 |

| Requests, ms: median; p99 | GET | HEAD | Range | PUT of a new key | GET of a manifest | GET and `If-Match` PUT |
|---|--:|--:|--:|--:|--:|--:|
| The main job's first window | 27; 145 | 14; 84 | 52; 150 | 82; 152 | 14; 91 | 84; 201 |

| Mean disk, % of the time | Small reads | Commits | Extents | Index: lookups; sequential | Log: sequential reads; large writes | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 23 | 49 | 0 | 2; 2 | 7; 3 | 14 |
| The main job's first window | 37 | 29 | 19 | 1; 0 | 0; 3 | 10 |
| Its rebuilt disk | 19 | 32 | 21 | 0; 0 | 0; 2 | 25 |
| The main job at a tenth | 36 | 22 | 37 | 0; 0 | 0; 0 | 4 |
| Half of the index | 38 | 21 | 13 | **21**; 0 | 0; 1 | 6 |
| The comparison | 33 | 42 | 0 | 5; 1 | 0; 3 | 13 |
| The record copy | 31 | 37 | 0 | 11; 0 | 8; 0 | 11 |
| **Slowest 1% of the main job's GETs, ms of 172** | 68 | 35 | 17 | 4; 2 | 0; 6 | **40** |
| Of those at a tenth, ms of 110 | 48 | 23 | 34 | 0; 0 | 0; 0 | 4 |

In that window the median machine computed on 1.3 of its 8 cores (90%: 1.6), of which the server had 0.6, and sent 31 MB/s (90%: 40). Other tenants took 1.1 cores of it, 2.9 at 90%, and 4.8 of the last.
**The machines now wait, for their hosts and for each other.** The sources have time left, which further commits fill, and the rebuilt disk idles for a quarter to a third of the time.

**Why the last ones were last.** The most starved machine, server 12, was the last in the first restart. The slowest operation is a cached GET and a PUT of a manifest. Its GET alone has a p99 of 91 ms, against about 12 ms
for a HEAD on the idle host, so the excess is not on the disks.

**What stands in the way.**

- *The main job on these machines:* the delay of a starved machine reaches every request that it holds or forwards. A healthy set has 170 ms there. The rebuild has at most 96 MiB in flight, so 34 MB/s mean up to 3 s for a batch
  through such machines. We did not time the batches, or try a larger window.
- *80 ms on an idle host:* the [queue of small reads](disk-deadlines.md#what-stands-in-the-way-of-80-ms).
- *Half of the index:* lookups take 21% of a disk, so small reads need 59% in all, and commits and healing are guaranteed 40%. By calculation the holder's own row accounts for 10%. The rest probably comes from
  pages that the machines [reclaimed](index-residency.md#result), which was up to 0.8 of 2.9 GB. The failures are refusals by full queues. A run before the marking and the sweep's wait had 217 and 108 failures.
- *The record copy* got 5% of a source's scheduled time. Reads of the index took another 8%: the machines had by then reclaimed 1.7 GB of the median one. The listing server used 1.2 cores and 3.3 GB.

**What must keep holding.** One run of `test/harddisk/run` at 37d6666f on an idle host had 59 ms in `cold`, 65 ms in `bulk` and 145 ms in `burst`, without a failure. The limits are 60, 90 and 165.
`cleanup` then crashed, probably on a wrong address in its script, which is now corrected. **Neither it nor `reboot` was measured.**

### 48 machines, and the ingest on fast disks

The same build ran on further machines of that kind, without the emulator. 48 servers of 12 disks got `pipeline` at 40,000/s from six more. One server was paused throughout, and no disk was rebuilt.
Windows of 10 s alternated, without and with one scrape of all other servers at once.

| Worst p99, ms | Without a scrape | With it | Ratio; the target is 1.1 |
|---|--:|--:|--:|
| Each pair | 242; 291; 238 | 209; 295; 217 | **0.86; 1.01; 0.91** |

No request failed, and the scrapes took 0.3 to 0.6 s. Other tenants took 19% of the median machine, and 54% of the worst.

**An earlier run of that build, on other machines, collapsed.** With windows of 20 s, the writes of manifests in 2 of the 36 sets had a p99 of 14 s from the first window on, with and without scrapes. 7,569 operations failed with 503 or
timeouts, and no answer was wrong. Both sets were in one group, and the paused server was in another. We released those machines before we had read the report, so their logs are lost. A starved holder of the hottest keys was our guess. [A later run](waits-on-48-machines.md#two-causes-of-the-saturation-with-idle-cores) found causes.

| 16 servers of one disk, 4,000 clients, objects of 64 to 96 bytes, 22 s | Each run | Target |
|---|--:|--:|
| PUTs a second | **26,300; 27,000; 29,100** | 40,000, **missed** |
| Median; p99, ms | 47; 2,261 and 36; 3,506 and 41; 2,130 | |
| Bytes written for a record that stores about 240 | 976, or 4.1 times | 4, **missed** |

The machines were 12 to 56% idle, and the worst lost 23 to 55% to other tenants. The mean latency is over three times the median, so most clients were waiting in the tail, probably for that machine. Two PUTs failed.

## What each change gained

One run of each commit, on the same machines. The main job has one window with monitoring and one without, except in the last row. Other changes landed between the rows, and the other tenants vary.

| Commit | Adds | Index, GB | Restart, s | Healthy, ms | Main job, ms at MB/s | Index lookups, % of a disk | Records copied a second |
|---|---|--:|--:|--:|--:|--:|--:|
| 8726206 | | 16.2 | 52 | 11,534 | 15,335 at 0 | 43 to 46 | 11 |
| 8a30c46b | Compression; reads that avoid index seeks; bounded status | 7.5 | 63 | 115 | 238 at 19; 203 at 28 | 7 to 10 | 750, and 0.1 to 0.7% of the requests failed |
| fe92b3fb | Packed rows | 6.5 | 46 | 114 | 135 at 43; 184 at 30 | 1 to 3 | |
| Just before 75722707 | Hard-disk servers keep their keys; digests, the bulk copy and fewer archived changes | 5.8 | 40 | | 164 at 59; 122 at 50 | 1 to 2 | 3,560 |
| 95bcb5ed | Larger pages of digests | 5.8 | 41 | 104 | 118 to 162 at 40 to 52 | 2 to 4 | 3,000 |

The 164 ms are the third slowest of about 270 DELETEs; the other operations of that window had at most 116.

**Servers that gave up their keys.** I had not expected this one. At 8a30c46b, servers declared themselves overloaded 24 times in 8 minutes, for 30 s each, because another tenant had raised their round trip
from 2.3 to about 8 ms. Another holder has neither their cache nor their bodies, so each GET of their keys took four seeks. The other disks made 45 small reads a second in the fault, and those of the
overloaded servers 13 to 20. That rule was [designed](overloaded-holders.md) for flash, where moving a key costs little. Since f47079f8, a server with hard disks also waits until the delay exceeds those seeks.
It then happened twice in the first 7 minutes of the last run and 10 times in all 17, and the disks made 29 small reads a second. No run isolates this change.

## The data set

| Option | Cost | Result |
|---|---|---|
| Upload through S3 | 48 minutes for 50 million tiny objects, and 8 TB a disk for real ones | Too slow, too large, and a restart after it never ended |
| A filesystem inside the server that computes the files | | Needs a patched binary, so it cannot measure a release |
| A FUSE filesystem | | The page cache, `mincore`, direct I/O and the journal's seeks would not be those of XFS |
| Hard links to one index for all disks of a host | | The disks would share a page cache, and all entries would need one size |
| **The emulator computes the blocks of allocated files** | 3 minutes; 0.4 GB of offsets | Chosen. The server and XFS are unmodified |

- `fallocate` gives a file its blocks, but XFS returns zeros for them without I/O. `xfs_db` therefore clears the extents' unwritten flags while the disk is unmounted.
- The seeded segments lie *before* the first position of the real log. Appended after it, they would be changes that every peer reads. So the empty cluster runs once from a reserved position,
  and the seeder then adds the older segments. No cursor or other state has to be forged.
- Tables that overlap an existing one would enter a high level of Pebble and be compacted. The seeder excises the few existing rows, ingests its tables, and writes those rows again.
- The index has 324 bytes a record with its extents and archived changes. A calculation from 155,000 real uploads had given 16 GB too.

**What failed.** To measure the extents' phase without waiting hours for the records, the seeder removes one disk's extent rows, and puts 1/32 of its large objects into the change log. The healer inspects those,
and then follows a peer's physical order. I expected the inspection to take seconds. On saturated disks it took 4 minutes for 640 of 2,233 objects, so the first run's main job has no rebuild traffic.
The inspection now runs without the emulator's delays.

Memory does not scale down either. With a twentieth of it, the buffers of a rebuild displaced the index, and the kernel killed 9 of 16 servers. A smaller scale therefore gets up to 0.5 GB more for each server.
