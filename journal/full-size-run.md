# The main job at full size

Status: current.

Every earlier figure had 100,000 short keys, a cached index and no monitoring. The user has 50 million records on each disk. Runs with one of those conditions at a time
suggested that the design does not hold, but none had all of them. So the measurement came first: `test/harddisk/full-size`.

The question for separate machines was how the main job runs with 50 million records on each of 16 disks. One host cannot answer it, because the indexes alone take 260 GB.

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
