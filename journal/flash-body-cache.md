# Flash: the body cache, and 150 million records

Status: current.

With flash, the hard disks make no commits and no index lookups. They still sought for every small body that was not in memory: about 40% of the small GETs, and four seeks each for the keys of a paused server.

## Choices

The alternatives were calculated or rejected by argument, and not built. The calculation has 249 million small objects in a set, Zipf 0.99, and 820 GB of cache in a server. **That popularity is an assumption.**

| Question | Options | Choice |
|---|---|---|
| Keep or cache | Every body on flash; or a cache | A cache. The bodies of a server would take 2.9 TB |
| Owner | Each disk, inside its encryption; or the server | The server. The keys of a replaced disk need the cache most, and its faults must not take a disk offline |
| Files | One ring; or a queue of segments | Segments. A ring writes an offset twice, and can neither shrink nor expire by a deletion |
| Integrity | A checksum and counter mode; or AES-GCM | GCM, with the whole key as additional data. The index then needs no key, and a collision is a miss |
| Index | A Go map, 24 bytes or more an entry; or buckets of 16 slots of 8 bytes | Buckets. At 53 million entries in 78 million slots, 1.0% are displaced early |
| Restart | Discard; or a trailer in each segment | Trailers. The warm-up takes days, and each upgrade restarts every server. Indexing a full cache took 26 s of one busy core, in the background |
| Admission | On eviction from memory, which includes writes; or after a read from a disk | After a read. An ingest then causes no wear and evicts nothing |
| Eviction | LRU, by copying entries that hit; or FIFO | FIFO: 14% misses against about 12%. Nothing is copied, so a segment's age bounds that of a deleted body |
| A paused server's keys | Nothing; copy every body; copy for one read in 16; copy at the second read | The second read. The substitute misses 19% instead of 63% in its first 30 s, for a third more space. Copying all takes twice the space for 14% |
| `heal compact` | Delete the named keys; or everything | Everything. The files hold no names. **One request for erasure thus costs days of warm-up** |

A read of a 16 KiB entry took 0.4 ms on a busy virtual disk. It has a timeout of 50 ms, because a server with hung flash still answers for its keys from its peers' disks.

## The run

The question for separate machines was what breaks with 150 million records on each of 16 disks with flash, and how the main job then runs at one, two and three times the peak.
One host cannot answer it, because the indexes take 330 GB. **280 million were not run:** their index has 39 GB, and the machines have 32 GB of storage.

**Method.** That of the [run without flash](full-size-run.md), with `--scale 3 --memory-ratio 0.3333 --flash`. Flash was each machine's virtual disk, and the body cache was on tmpfs. In run B, a seventh of the index was too.
**No run had a cache that days of traffic had filled.** After 1.1 or 1.5 million GETs and a restart, the load missed it for 40% of the small GETs (*cold*).
With `--zipf-exponents 1.1` it missed 18 to 20% (*warm*), where a full cache would miss 14%. Each window has 30 s, with scrapes and a console. No answer was wrong.

Run A had the cache (42b7da7c) and the scheduler of 1e38c623. Run B added [expected delays](starved-server.md) (bf2beff4), the scheduler's tuning (badfec59), and more space on flash.

| Worst p99 in ms, at the rebuild's MB/s | 1x | 2x | 3x |
|---|--:|--:|--:|
| Limit, from the queueing model | 45 at 60 | 89 at 57, without a cache | 87 at 62 |
| Target | 55 at 60 | 90 at 55 | 110 at 50 |
| Run A, cold | 103 at 95 | 127 at 52 | 279 at 11 for reads; writes failed, see below |
| **Run A, warm** | **145 at 59; 89 at 105** | **381 at 71; 103 at 85** | **145 at 50; 128 at 57** |
| **Run B, warm** | **115 at 98; 75 at 106; 91 at 95** | **133 at 69; 104 at 79; 137 at 68** | **211 at 37; 287 at 22** |
| p99 of a cached GET, which needs no disk, in those windows | 26 to 85 | 25 to 217 | 28 to 68 |

**The targets are missed on these machines.** Run B's third window at 3x is void, because the rebuilt disk's emulator ran out of space.
The cache's own gain is the difference between the cold row and the warm window after it: 14 ms and 10 MB/s at 1x, 24 ms and 33 MB/s at 2x, and 150 ms and 46 MB/s at 3x, where full flash also disturbed the cold window. The copies for substitutes were not measured alone.

### Where the time goes: run A's second warm windows

| Phase, seconds | Half of the machines | 90% | Last |
|---|--:|--:|--:|
| Seeding, which is not part of the job | 361 | 427 | 430 |
| Restart of all servers with empty page caches: ready | 1.9 | 1.9 | 1.9 |
| The same after 60 s of tiny PUTs at 28,200/s | 2.4 | 10 | 10 |

| Requests, ms: median; p99 | GET | HEAD | Range | PUT of a new key | GET of a manifest | GET and `If-Match` PUT |
|---|--:|--:|--:|--:|--:|--:|
| 1x | 14; 80 | 13; 49 | 38; 83 | 17; 54 | 13; 51 | 31; 89 |
| 2x | 12; 93 | 11; 46 | 47; 103 | 15; 50 | 12; 50 | 27; 89 |
| 3x | 12; 104 | 11; 56 | 50; 128 | 15; 67 | 11; 46 | 25; 78 |

| Mean source disk, % of the time | Small reads | Commits and index | Reads of the rebuild | Idle |
|---|--:|--:|--:|--:|
| 1x | 27 | 0 | 50 | 23 |
| 2x | 49 | 0 | 41 | 9 |
| 3x | 66 | 1 | 28 | 5 |
| 3x, cold | 80 | 7 | 12 | 2 |
| **Slowest 1% of the ranges at 1x, ms of 93** | 34 | 0 | 41 | 18 |
| **The same at 3x, ms of 148** | 112 | 1 | 31 | 5 |

At 3x the median machine computed on 1.9 of its 8 cores (90%: 2.3), of which the server had 1.0, and sent 54 MB/s (90%: 64). Other tenants took 0.5 cores of it, 3.2 at 90%, and 3.7 of the last.

**Why the last ones were last.**

- At 1x the machines set the tail: a request without any disk has half of the worst p99 or more. The 381 ms were a contended manifest, in a window whose last machine lost 4.8 cores.
- At 3x the disks are busy, with 890 small reads a second in the set. The 272 missed bodies need about a third of them. **The rest are ranges:** of 233 a second, one in eight lies on the paused or the rebuilt disk, and takes 11 seeks.
  Their offsets are uniform in 256 GB, so no cache helps.
- In run B, servers declared themselves overloaded 29 times in 6 minutes, against twice in run A's windows. At 3x the set then made 1,060 and 1,169 small reads a second, against 944 and 890.
  Two or three disks idled for 17 to 43% of the time, while the others were saturated. Ranges that avoid an overloaded server by decoding are the probable cause. No run isolates it. 26b5ff51 restricts both the decoding and the declarations, and a [later run](final-main-job.md#with-flash-and-150-million-records) has it.

### One idle host

`--scale 0.02 --memory-ratio 5` on 32 vCPUs, with flash on tmpfs, removes the machines' own tail: HEAD had a p99 of 11 to 22 ms. With a million records, half a minute of GETs warms the cache
to 14 to 18% misses at the usual popularity. Each commit is one run, and no request failed.

| Worst p99 in ms, at the rebuild's MB/s | 1x | 2x | 3x |
|---|--:|--:|--:|
| The cache with the previous scheduler, shortly before 42b7da7c | 84 at 96 | 88 at 85 | 164 at 36 |
| 26b5ff51, default settings | 66 at 96 | 91 at 97 | 135 at 57 |
| 26b5ff51, `--duty-cycles 0.023` | 60 at 60; 57 at 63 | 87 at 59; 81 at 59 | 127 at 51; 120 at 61 |
| Target | 55 at 60: **missed** | 90 at 55: met at this scale | 110 at 50: **missed** |
| A source's time in the last of those windows, %: small reads; rebuild; idle | 26; 31; 38 | 47; 33; 17 | 63; 29; 5 |

**What stands in the way.** The slowest operation is always the range GET; the p99 of small GETs is 43 to 49, 61 to 68 and 87 to 92 ms with the limited rebuild. At 3x the sources have no idle time,
and ranges cause about 520 of the set's 850 small reads a second, by calculation. A perfect body cache would remove at most a third.
The target of 130 MB/s within 100 ms is **missed** too: at 1x the default reaches 95 to 106 MB/s, and the rebuilt disk is then 81 to 92% busy. A higher duty cycle was not tried.

### What broke, and what did not

| Concern | Result |
|---|---|
| Index | 20.7 GB, or 138 bytes a record, in 2,700 tables. The server's resident memory reached 3.6 GB |
| Descriptors | At most 2,600 a disk, since the limit of 2,048 open tables holds. With the limits of 280 million records scaled to 5.6 million, a cold lookup took 95 µs of CPU, against 70 with all tables open. Nothing was changed |
| Restart | 1 to 2 s, against 46 s with 50 million records without flash |
| Scans | One takes 1.4 µs a key, or 7 minutes of a core at 280 million. The purge's hourly scans can overlap at a low duty cycle, on different servers. No run was long enough to show that |
| A replaced server, with empty disk and flash | It copied nothing for about 205 s, while its peer scanned for the first keys. Then 5,500 records/s for one window in the fault, at 91 ms: **7.6 h** for all. Only one disk a server was run |
| That copy beside an ingest | **Open.** It stopped when 28,000 PUTs/s began, and had not resumed 100 s after their end, when the run stopped. Our guess is that it changed its peer, and waited for another first scan |
| Full flash | In run A's cold window at 3x, 20,287 writes got 507, and reads continued. That was our mistake: the filesystem reported 258 GB, so its reserves were 7.9 GB of the 8 that we had left free |

### Wear

The medians and ranges of all warm windows, for a server of 12 disks that has this load all day. The second row counts the blocks that reached the virtual disk, with those of the filesystem's journal.

| TB a day | 1x | 2x | 3x |
|---|--:|--:|--:|
| Body cache, with 18 to 20% misses | 0.11 | 0.22 | 0.34 |
| Logs and indexes | 2.8 (1.9 to 3.5) | 4.1 (3.1 to 7.7) | 8.1 (6.8 to 13) |
| Writes of a 1.92 TB device a day | 1.5 | 2.3 | 4.4 |

I had expected the cache to dominate. The log does: each commit writes at least one block, so about 0.7 MB/s of entries at 1x become 2.7.
**This is a lower bound.** All seeded rows are in the index's last level, and six minutes of writes cause no compaction into it. One window at 2x is omitted, in which we copied files.

## Warming up

These shares of small GETs still need a seek, calculated for 10 billion objects with the popularity of `pipeline` and 820 GB of cache.

| Requests/s | After 1 hour | After 1 day | Once full | Full after | Written to the cache, GB a day |
|--:|--:|--:|--:|--:|--:|
| 40,000 | 39% | 22% | 14% | 7 days | 100 |
| 80,000 | 35% | 19% | 14% | 4 days | 190 |
| 120,000 | 33% | 17% | 14% | 2.5 days | 290 |
