# The seeks of uploads and deletions

Status: current.

## Problem

The `costs` scenario of `test/harddisk`, encrypted, missed six of its seven goals at 2c3c5c8. Phases that only read showed write seeks,
and the reverse.

## Attribution

A copy of the emulator logged each access, and `FIEMAP` mapped the offsets to files. One run at 14da912 and a few later commits, with 0.25 GiB of
large objects a disk, on a busy machine. Seeks per request:

| Phase | Data reads | `identity` reads | Containers | Log | XFS journal | Checkpoints, metadata, pre-writing |
|---|--:|--:|--:|--:|--:|--:|
| Small GET | 1.21 | 0.03 | | 0.03 | 0.05 | |
| Medium GET | 3.64 | 0.08 | | 0.06 | 0.05 | |
| 8 MiB of a download | 4.44 | 0.17 | | 0.03 | 0.15 | 0.09 |
| Medium PUT | | 0.24 | 2.4 | 11.1 | 5.7 | 0.4 |
| Part | | 0.48 | 2.5 | 11.6 | 2.5 | 0.2 |
| Deletion of a part | | 2.75 | | 1.05 | 1.25 | 1.5 |

We had blamed container flushes. They were a quarter of a PUT's seeks. The rest was commits, which a disk issued back to back for one or
two entries each. The writes in read phases are small commits and checkpoints after the restart. The download's 8.3 seeks did not
reproduce on this data set, so their cause remains unknown.

## Options for uploads

| Option | Estimate or result |
|---|---|
| Self-describing container entries, with a lazy log entry | Not built. Records still need commits, and those would still fill the idle time. Recovery would scan containers |
| All medium shards in the log | Not built. Pre-writing costs two seeks a MiB, and compaction would copy 13% of the data |
| Each disk delays its commits by a fixed time | [Measured earlier](extent-medium-objects.md): 18.5 to 26 seeks. Independent delays split the batches |
| **Ticks on the wall clock:** flush every 160 ms, commit records every 80 ms | 15.4 on an overloaded machine |
| Also: append the log entries of a flush before its first commit; pre-write after 4 commits instead of 32 | 8.8 at raised CPU priority; 17 overloaded |

The machine's load changed between these runs, so they do not separate the gains. The trace of the first showed two or three commits after each flush,
and a journal seek for each of the first 32.

The median PUT took 162 ms before and after, because the wait for a tick replaced the wait in the queues. The disks' busy time per PUT fell
from 190 to 92 ms. Ten clients needed 3.5 s instead of 3.1 for 200 PUTs, and 3.5 instead of 3.0 for 100 parts. The gain depends on concurrency:
a lone upload is not delayed and saves nothing, and when the CPUs are short, uploads miss their tick (37 seeks a part at a load average of 290).

## Deletion

| Change | Read; write seeks a part |
|---|--:|
| None | 2.8; 3.8 |
| `stat` instead of reading `identity`; no periodic checkpoint for a few keys | 0; 2.6 |
| Marks and cursors wait 5 s; the extents of an object are due together | 0; 1.9 |
| Also across chunks of changed names (quiet machine) | 0.67; 1.2 |

The goal allows each disk 16 seeks in the 43 s of the measurement. The same time after a small upload and without a deletion cost 0.34 and 0.87
in two runs, mostly for the journal and the metadata of XFS. The deletion itself needs commits for the tombstone, the fence, the rewrites of the parts
(3 to 17, as they arrive) and of the object, their marks, and the removal, and a journal commit for the hole. Skipping the parts' rewrites would change the proof that an extent is unreferenced, and was not tried.

The last row's reads equal one `identity` read a second on four disks. They probably stopped counting as rotating while the benchmark uploaded
without delays, which would also restore their checkpoints. A detector that needs 48 fast reads instead of 12 showed no such reads in one overloaded run, too little
evidence to keep it.

## Result

One encrypted run of d3f77c7 on a quiet 32-core host with `--rebuild-gib 1`. The earlier figures are medians of three with 4 GiB, after other scenarios.

| | Small GET | Range | Medium GET | Download | Medium PUT | Part | Deletion |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2c3c5c8 | 1.23 | 1.15 | 4.1 | 8.3 | 23 | 29 | 3.6 |
| d3f77c7 | 1.08 | 1.09 | 3.7 | 4.4 | 8.0 | 9.0 | **1.2** |
| Goal | 1.2 | 1.2 | 4 | 5 | 12 | 20 | 1 |

Small GETs cost 1.7 seeks on the overloaded machine, probably from hedges, so a body read on a hard disk is now hedged only after 30 ms. That gain was not measured alone.

A later trace of the emulator showed 14 to 15 seeks a disk in a small data set. Four were the rewrites. Two were journal commits that freed the unused slots of earlier
uploads. Rewrites after a fence now wait for the 80 ms tick, and a hard disk frees such slots every 10 minutes. Together they gave 0.83 seeks a part on the usual
data set (one run, busy host): seven commits, one hole, and the writeback of XFS.
