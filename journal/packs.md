# Packs

Status: current. [Healing](../docs/healing.md#packs) has the behaviour, [Protocol](../docs/protocol.md#packs) the rules, and [Checking packs](checking-packs.md) the simulation.

**Problem.** Objects of 128 KiB to 4 MiB, the size of Zarr chunks and Hail partitions, took 1.8 to 3.5 times their size, because [few data shards save seeks](extent-medium-objects.md).
The target is 1.45 raw bytes per byte, and 1.3 seeks per cold GET up to 2 MiB. The limits are 1.33 and 1.

## Options

`go test ./test/load -v -run PackedMedium -load.packs` at 89f927b3: one set of 16 modelled hard disks, 192 MiB of objects for one packer, in virtual time, one run for each size.
Raw bytes are those of the shards. Records add about 7 KB an object (calculated), which is 0.055 at 129 KiB. The model finds some neighbouring reads free, so seeks can be below the disk count.
For "own 12+4", a temporary patch set `OmitsSpare` in every write and `wideShardSize` to 1 KiB. It was not built as a feature.

| Size | Raw bytes: as written; own 12+4; packed | Seeks | Disk time of a GET, ms |
|---|---|---|---|
| 129 KiB | 3.44; 1.33; **1.35** | 1.9; 11.2; **0.9** | 24; 131; **9** |
| 256 KiB | 3.50; 1.33; **1.33** | 2.2; 11.2; **0.9** | 30; 134; **11** |
| 512 KiB | 3.50; 1.33; **1.33** | 1.9; 11.1; **0.9** | 25; 127; **12** |
| 1 MiB | 2.25; 1.33; **1.33** | 4.0; 10.9; **1.0** | 50; 118; **16** |
| 2 MiB | 2.25; 1.33; **1.35** | 3.7; 11.1; **1.0** | 53; 120; **22** |
| 4 MiB | 1.83; 1.33; **1.38** | 5.3; 10.9; **1.6** | 81; 133; **39** |
| Log-uniform over that range | 2.34; 1.33; **1.34** | 3.0; 11.0; **1.0** | 40; 132; **18** |

At 129 KiB, 4% was packed already in the first column. At 4 MiB, 8% of the objects were too few for a pack, and one of the two packs was too small to keep its members on one disk.

The next table has the p99 in ms of 120 cold GETs a second of those objects, beside the set's peak of 350 cold small GETs and 230 PUTs. Each window has 6 s, so differences of 10 to 20% are noise.

| Size | Healthy: as written; own 12+4; packed | One server paused | Small GETs with the paused server |
|---|---|---|---|
| 129 KiB | 72; 614; **51** | 59; 523; **55** | 49; 403; **51** |
| 256 KiB | 64; 528; **50** | 65; 549; **50** | 50; 385; **44** |
| 512 KiB | 185; 15,235; **134** | 184; 14,603; **245** | 43; 47; **48** |
| 1 MiB | 417; 7,106; **162** | 483; 3,327; **173** | 49; 56; **44** |
| 2 MiB | 511; 2,467; **207** | 501; 1,786; **272** | 55; 43; **56** |
| 4 MiB | 849; 5,593; **354** | 964; 1,332; **938** | 56; 54; **59** |
| Log-uniform | 410; 7,470; **188** | 358; 2,889; **284** | 52; 54; **57** |

Own 12+4 overloads the disks, and failed up to 199 requests in a window; the other two failed none. Packs lose in one cell: a degraded read of 512 KiB takes 12 disks instead of 2.

After 8% of the objects were deleted or overwritten at random, the seven sizes took 1.42 to 1.47 raw bytes per byte, with 3 to 8% dead. After a further 30% and the compaction, they took 1.33 to 1.47, with up to 8.5% dead.

**Real processes.** 16 servers with one disk each on tmpfs, 1,000 random objects of the log-uniform sizes through s5cmd, and a `pack_age` of 40 s, in one run. The figures are `du` of all disks, less that of the empty cluster, so they include records.

| State | Raw bytes per byte |
|---|--:|
| Uploaded | 2.44 |
| Packed, in 30 packs | 1.35 |
| 150 objects deleted and 150 overwritten | 1.53 |
| After `skerry heal compact` | 1.47 |

The last two miss 1.45. In so small a cluster, most packers had fewer than 12 new objects, so 12% of the bytes stayed unpacked; 4% of the packed ones were dead before the command. All objects read back identically.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Units of 8 MiB, without a writer that holds such stripes | The packer interleaves the bytes into the usual units, and stores a description with the large unit. The shards are the same, because the code combines equal offsets. | A second writer, or 16 times 8 MiB for each stripe in flight |
| Members across two disks | The largest first, each into the shortest shard, with at most 4% of padding. A full pack may omit up to 11 members for that. | Concatenation, which remains the fallback: 1.25 seeks at 2 MiB, and 1.5 at 4 MiB (calculated) |
| The reference | In the extent map, with the flag `HasExtents` and no owned extent. Rows, imports and moves then needed no new rule. | A tagged field. The gateway's cache finds bytes by the extent map, and would have served one member for another. |
| A swap that is late | It confirms under the key's token that the pack is open, like an upload against a quarantine. | The source revision in the manifest. Every recovery or change of tags renumbers that, and would waste the member. |
| A copy or restore of a packed version | It writes up to 4 MiB again, so the manifest lists every version that can matter. | Sharing needs a scan of all versions of each key at a removal, and a fence for those copies. |
| Finding dead bytes | Each manifest against the local index, one seek a pack. Names are random, so the rule of 10% applies to each sample of 256 packs, and a restart loses nothing. | Sums from the scan of the objects, which takes days at first and lives in memory |
| The time of a pack's first deletion | The audit closes the pack, and the record's time is that of the discovery. | State on one disk, which a replacement would reset |
| Order of members | By name: a deleted directory empties whole packs. | By slot, which would let packs move whole. Deletions are more frequent than moves. |

**Wrong guesses.** The first run on real processes passed with no pack at all, since 35 medium objects do not give 16 packers six each. The test now adds such objects and requires packs.
Its next run failed because `locate` skipped a server that had stuttered 10 s before, which was [a bug of `locate`](bugs/locate-skipped-stuttering-server.md).
The histories of that run, one with versions and one without, 66,458 operations in all, were linearizable. Each ended with 245 or 246 objects in packs.

**Versions of one key** are swapped and released in turn. Together they share a token and are five times as fast (60 swaps in 0.36 s instead of 1.9 s, in virtual time), so they do not fence each other, as first guessed.
But their rows then form one commit, which the simulation's backlog of 32 keys refuses. The three failing seeds of [Checking packs](checking-packs.md) pass at 1a47af53 with this change and with
a retiring set's search for uncommitted packs. Any change alters their schedules, so that is no proof.

## Missing

- The full-size run on packed data. Its generator writes no packs, so the tables above are the only evidence for the main job.
- A move unpacks, and the destination packs again. Until then those objects take up to 2.6 times their packed space, which the plan of a retirement does not count.
- Compaction on a full set needs the last GiB of each disk. It cannot use the reserve.
- Objects that a lifecycle rule will soon delete are packed too. Small packs are not merged. Objects from 4 to 7.5 MiB keep 1.5 to 1.8. Inline objects are not packed.
- With scattered deletions, the erasure limit rewrites most packs every three weeks: at 1% a month, half of the packs of 100 members (calculated).
- The extra shards of a degraded read, up to 44 MiB, are not charged to a memory limit.
