# Catching up with 50 million records

Status: current, except that the leading peer of a bulk copy [no longer reads its log](bulk-copy.md).

## Problem

At commit 8726206, three things grew with the record count ([the full-size run](full-size-run.md)):

| Job | Measured | Limit | Target |
|---|--:|--:|--:|
| Restart of all servers after an ingest | No server ready after 240 s; in another run, an estimate of 3 h | The time to read the index | 60 s |
| Comparing two equal indexes | 0.6 h at the paced rate | 1 minute of one core | 5 minutes |
| Copying the records to an empty disk, at the peak load | 2,450/s with a cached index: 5.7 h | 64 minutes: 230 GB at 60 MB/s | 2 h, or 7,000/s |

## Following the peers

A source listed the last 32,768 writes that *any* peer had missed. One absent peer filled that list, so it covered 2 s of an ingest. A disk that fell further behind read all 15 logs
in full, looked up each key once for each peer, and was paced at 26,000 lookups a second. It never returned to the list, and after a restart it had to reach the ends of those logs.

| Option | Result |
|---|---|
| A longer list | Moves the cliff |
| Give up the cursor, and compare | Two minutes for 50 million keys, and all disks would do it at once after a restart |
| Digests that each checkpoint maintains | A comparison of seconds. But it needs boundaries that all disks share, stored state that a rollback invalidates, and lookups for the overlay. Missed keys are scattered, so 85,000 of them make every range of 8,192 differ. Not built |
| The source stores what each peer lacks | Wrong after the peer's rollback, which the source cannot see |
| **The source reports the spans that a peer has acknowledged, and the peer stores them in its cursor** | Chosen. They roll back with the data, survive a restart of both sides, and may be dropped at any time |

The spans are opaque to the reader. In my first sketch the reader skipped them itself. It then had to relate the positions of two runs of the source, which only the source can.

| Change of dbb328e6 | Gain, counted in the tests |
|---|---|
| Spans | A disk with 1,065 writes left to copy and 3,000 accepted since makes 2,178 lookups after a restart. Without spans, each accepted write costs one more |
| Eviction by peer | An absent peer displaces no entry of another |
| A set of the hashes of held changes | One lookup for each change, or two if it is copied, instead of one for each peer |
| Each accepted write pays for one copy | 2,000 missed writes in under 3 s at the lowest duty cycle, instead of 6.7 s. No ingest can outrun a healthy disk |
| No pacing while the set lacks voters | Not measured by itself |

`scripts/restart-after-ingest.sh DIR 16 1200000` on an otherwise idle machine with 32 cores gave these times to the first PUT. My timeout of 170 s for a whole run was too short:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Before | Timeout in the ingest | Timeout after an ingest of 160 s | **No PUT by the timeout,** 58 s after the ingest |
| dbb328e6, with an earlier form of the two pacing rules | Timeout after an ingest of 161 s | **7.6 s** | **8.8 s** |

The first three ran while the host took cores away. On 4 cores, 8 servers ingest 2,400 objects a second, and the old binary restarts in 0.9 s: the list then covers every pause.

**What failed.**

- A disk counted the peers that were not connected yet as not voting, so every restart was unpaced. They now count only after 3 s.
- The credit was first added to the pacer's rate, and capped at one page. That sped up every catch-up beside a light load, and still allowed only twice the floor. It is now used only when it pays for a whole page.

## Comparing

The cost of a comparison by digests is the scan, not the bytes. So one level suffices: the asker sends a digest for each 32 of its keys, which is 4.6 bytes a key, and a peer lists the differing ranges
in the same reply. A tree would save those bytes, and scan the differing ranges twice. The listed revisions then take the path of a change log, so the rules for unmarked ones exist once.

| One million seeded records, one core of a busy machine | Asker, µs a key | Peer | 50 million, calculated |
|---|--:|--:|--:|
| With cgo, before index rows were packed | 1.2 | 1.1 | 115 s |
| Without cgo, as released, and with packed rows | 2.1 | 2.0 | 210 s |
| The asker digests the next page meanwhile | | | 105 s, and 117 s at the pacer's floor |

Nine tenths of that time are Pebble's iterator and decompression. The hash is XXH3 with a new random seed for each page, so clients cannot prepare keys that collide.

**Archived changes stay, at one for 64 records instead of 4.** I expected to delete them. But hot keys make a disk compact its newest segments within minutes, so many reboots would end in a comparison:
two minutes without a vote, times 48 servers in a rolling reboot. A sixteenth of the archive keeps 780,000 changes, which is 43 minutes of the peak's writes even if all their segments are compacted.
A trimmed cursor also no longer means random reads in key order. The source says where the gap began, and the disk copies in log order from there.

## Copying in bulk

| Option | Result |
|---|---|
| Key order | `k` seeks for each record |
| `k` peers stream their logs, and the disk joins them by key | No lookup, but each compaction reorders one log, and the join then needs unbounded memory |
| Each peer streams the bodies that it keeps | No join, but all 15 read their whole logs, and the disk's own bodies are nowhere |
| Several peers lead, each for a part of its log | Their positions are not comparable, and what falls between the parts costs seeks |
| **One peer lists the current, marked records of its log; `k` others read the shards** | Chosen. 5 lookups on the sources instead of 19, one round instead of two, and no seek for an obsolete entry |

So a lookup for each record remains. The old copy also learned who else holds each revision. Without that, it would report all 50 million as missed, and 11 peers would look each up.
Claiming that all peers have them is unsafe: a reader would count this disk in a round for writes that it never reported. The copies are therefore a gap, which readers already handle. A round must do without every disk
that has one, so only empty disks copy in bulk.

These are single runs on the disks of `test/transfer`, at its peak load with a paused server. Processors are infinitely fast there, and the index is cached. All but the first two rows omit the first second.

| Change, added to those above | Objects | Records/s | The leading disk reads, MB/s | p99 of cold GETs, ms |
|---|--:|--:|--:|--:|
| Before | 60,000 | 2,450 | | 91 |
| Bulk copy, with a floor of 10,000/s | 60,000 | 3,350 | | 101 |
| A page ends before a third read of 2 MiB | 50,000 | 4,300 | 27 | 97 |
| One read of up to 8 MiB a page, and a reader that outlives the polls | 50,000 | 4,750 | 44 | 92 |
| That read is shared between segments | 70,000 | 6,100 | 34 | 94 |
| The same, long enough to leave the ramp behind | 170,000 | **7,300** | 39 | **119** |

I expected the pacer and the lookups to be the limit. It is the leading disk, which must read all 230 GB beside its clients, and gets about 40 MB/s. The other sources read 1.8 times the bytes that they
deliver, probably because neighbouring batches overlap in their logs. Both raise the p99.

**What failed.** The bulk copy also brings the records of large objects, which used to come last. The first scan for missing extents then found some, and after a crash the backlog counted them twice.
A new disk is now inspected from the start of its change log.

## At full size

One [full-size run](full-size-run.md) on 16 machines, shortly before commit 75722707:

| | Before | After | Target |
|---|--:|--:|--:|
| Records copied to an empty disk, beside `pipeline` | 750/s, with a compressed index | 4,400/s, which is 3.2 h | 7,000/s |
| Comparison | No measurable progress | Not done after 83 s; 4 to 8 minutes, estimated from the servers' 0.2 cores | 5 minutes |

**The copy misses its target there.** The copying server used 0.4 cores, and in one goroutine dump it waited for the leading peer's page. The model has no processor time, so my guess is that this
peer's disk idles while it looks up a page and while the next request travels, and that commits take those gaps. The next step is to read the following page during the lookups.

The comparison waited for its round in that run, and a peer scanned for a fifth of the time. That fits a page of 16,384 keys, which takes 35 ms, and a round that waits twice that and 100 ms for its
slowest peer; the pass would then take 8 minutes. A page now has 65,536 keys, which gives at most 4.6 minutes by the same calculation.
