# A bulk load of tiny objects, and their deletion

Status: current.

## Problem

One set on 16 machines took 17,000 PUTs of 64 to 96 bytes a second, and wrote 10 bytes for each that it stored. The targets were 40,000 and 4.
A key in DeleteObjects cost as much CPU time as a PUT, against a target of a quarter, and took no write credits.

## Where the time goes

`scripts/bench-ingest.sh` with `DURATION=10s KEYS=200000`: 16 servers of one disk on tmpfs, and the generator, on an idle host with 32 cores. The commits ran alternately.
The host withheld much CPU time in the first pair, whose old deletion did not end within the time limit, and it became faster from run to run. Versions of objects landed between the commits.

| Each of three runs | a769ace3 | 68df8de8 | Limit |
|---|--:|--:|--:|
| PUTs/s, 2,000 clients | 16,300; 21,000; 22,300 | **15,000; 27,600; 35,900** | About 80,000 |
| Their p99, ms | 397; 430; 414 | 430; 246; 186 | |
| Server CPU per PUT, µs | 1,369; 1,297; 1,275 | 1,391; 1,010; 782 | 350 |
| Bytes written per record and disk | 651; 927; 924 | 641; 582; 518 | 235 |
| Deleted keys/s, 16 clients | 9,400; 10,900 | **40,900; 41,600; 58,500** | About 90,000 |
| The p99 of a request, s | 3.8; 3.6 | 1.0; 1.1; 0.7 | |
| Server CPU per key, µs | 3,143; 2,791 | 654; 665; 474 | 350 |
| The same, over a PUT | 2.4; 2.2 | **0.47; 0.66; 0.61** | |

The limits count only the store: 22 µs for a record on each of 16 disks, as measured below. The servers used 28 of the 32 cores in the last two runs of each commit, so they compute and do not wait.
The loads are closed loops without phases, so there is no tail of machines. The old deletions cost more than a PUT, probably because they waited until they were late, and a late write first reads its key.

| % of the servers' CPU time, on four busy cores; one profile each | PUT, before | Deletion with 1,000 goroutines | Deletion in bundles |
|---|--:|--:|--:|
| Per operation or key, µs | 1,200 | 1,370 | 625 |
| A disk accepts the write: lock table, log, overlay | 14 | 13 | 21 |
| Its mark | 3 | 4 | 7 |
| Checkpoints | 5 | 7 | 14 |
| Index lookups | 4 | 6 | Under 2 |
| Commits | 5 | 5 | 6 |
| System calls, mostly on peer sockets | 20 | 18 | 11 |
| The holder's worker | 7 | 6 | 4 |
| The gateway | 18 | 5 | Under 2 |

## Padding and copies

`BenchmarkIngest` is one disk's part of the load: 40,000 writes, lookups and marks a second, with scattered keys. A record stores about 235 bytes, of which 60 are in the index.
Each row is one run of a million records on a busy machine.

| Change | Bytes written per record, tmpfs | Per stored byte | CPU, µs | On ext4: per stored byte; CPU |
|---|--:|--:|--:|--:|
| None | 1,403 | 6.0 | 55 | 5.1; 42 |
| Only: at most 1,000 small commits a second | 780 | 3.3 | 34 | |
| Only: no compaction below 768 bytes per record | 763 | 3.3 | 24 | |
| **Both** (caccb7a1) | **611** | **2.7** | **22** | **4.0; 24** |

**The marks alone started the compaction.** I had expected the padding to be the cause. But a mark repeats the key, and is half the size of such a record, so the log exceeded its limit of 25% without any padding.
Compaction then copied every record, to free 70 bytes of each. The price of not doing so is that the log stays at about 300 bytes per record instead of 170, until space is low.

My first allowance was 512 bytes of garbage for every record. That also raised the limit of objects of 4 KiB from 10 to 50%, which a test of reclaimed space noticed. A floor on the log's size per record leaves those alone.

**What stands in the way of four bytes per byte.** It holds for the first million records, and not for 50 million.

- The index rewrites its rows. With 12 million scattered keys on tmpfs, the disk wrote 4.4 bytes per byte, 72% of them in Pebble, and took 45,900 of 60,000 offered records a second.
  With 6 million keys in 64 ascending sequences it wrote 3.7: each checkpoint still spans the whole index. Only tiered compaction would change that, which Pebble lacks.
- On a device, pre-writing doubles the log's 300 bytes. Appending instead would hide them from our counter, but by calculation the filesystem's journal writes as much for groups of 12 KB.

**On 16 machines both targets are missed.** Three runs gave 26,300, 27,000 and 29,100 PUTs a second, and wrote 976 bytes a record, or 4.2 for each stored one.
The median took 36 to 47 ms, but the p99 2.1 to 3.5 s. The machines were 12 to 56% idle, and one lost half of its cores to other tenants. Clients that accumulate at that holder would explain the rate, but that is not shown.
On emulated hard disks the rate is the number of clients over the latency of a commit.

## Bundles

| Option | Result |
|---|---|
| Start all 1,000 keys at once, and let the transport combine their frames | Built as an experiment: no gain, the second column above. The goroutines reach the holders one by one |
| One quorum round for all keys of a holder | Needs its own rules for a key that some disks refuse, and a second implementation of speculation. Not built |
| **The ordinary requests, in one message to each holder and to each disk** | Chosen (e384b360). One goroutine is the worker of all idle keys. A key that needs a lock round leaves the bundle |
| One message for all disks of a server | It would be as slow as the slowest disk, and five such servers would stop every key. Not built |
| Release each lock with its mark | A released token raises a floor that other keys share, which would fence the speculative writes in flight. Not built |

**What stands in the way of a quarter.** About half of a bundled key's time is the work of 16 stores, which a PUT needs too: 350 µs, where a quarter of a PUT is 200 to 250.
No function dominates it. The overlay's tree is 6% of the profile, its map about 5%, and the lock table 3%. A record that deletes many keys at once would avoid that, but every reader of an index would have to know it.

With 36 sets, a request has under two keys for each holder and set, so bundles save much less there. That is not measured. The benchmark's keys also have cached locks, because it has just created them.

## Credits

A bundle takes 4 KiB of credit for each key. That can exceed a gateway's whole window, which admits one large request alone. So while the disks report a compaction debt,
the keys go one by one, at the rate that the credits allow. `TestBatchesDoNotOutrunCompaction` checks that rate against a fixed supply. No run has combined it with a full disk.

## Hard disks

The cleanup of `test/load` has requests of 100 keys, and passed with whole bundles. With 40 requests of 1,000 keys it did not. One run each, on modelled disks and without CPU time:

| Keys in a bundle | Deletion, s | The pipeline's worst p99 in the first 3 s, ms | Including the purge |
|---|--:|--:|--:|
| No bundles | 3.4 | 67 | 58 |
| 1,000 | 0.6 | **200** | **161** |
| **64, one after another** | 1.3 | 76 | 68 |

The gateways send their bundles before any disk has reported that it is write-bound, and a window admits one large request alone. So a server with hard disks keeps each bundle within the credit that needs no grant.
Those save less CPU time, by an amount that is not measured. The scenario `cleanup` has not run on the emulator since.
