# Disk: reading the index before serving

Status: current, except for [an index that is too large](index-beyond-memory.md).

## Problem

After a reboot, each lookup missed the page cache and cost a seek. With 0e13b4f, a rolling reboot in `test/harddisk reboot` took the p99 from 55 ms to 15 s, and a
set that rebooted at once had not recovered after 180 s. Lookups bring back 16 KiB each, so an index of 4.5 GB would take hours. Read in order, it takes 23 s.

## Choices

The alternatives were rejected by these arguments, and not built.

| Question | Options | Choice |
|---|---|---|
| When | Beside requests, with a state that readers avoid; or before the disk opens | Before. Sets, `healthy` and `can-stop` already handle a disk that is opening, and the replay of the log needs the index too. A set that reboots at once is unavailable meanwhile |
| Staying resident | `mlock`; a block cache as large as the index; or reading evicted ranges again | Reading again, found with `mincore`. It needs no privilege, cannot exhaust memory, and a restart of the process keeps the pages |
| Too large | Read it all; or stop at a share of the memory | Stop, newest tables first. The end would otherwise evict the beginning |

Readiness and the slow start used to end 10 s and 7 s after the start. Both now count from the last read of an index, so a hung disk cannot hold them.

The systemd unit blocked `mincore`, and every caller took the error for "not cached". `test/systemd` now runs a cluster under the unit's filter, and kills a
server for any call that the filter refuses.

## Results

`test/harddisk reboot` at f219bee on an idle machine with 32 cores: one data set of a million objects, and indexes of 155 to 170 MB. No answer was wrong.
These are fewer than three runs each, and 0e13b4f was not run again beside them.

| Reboot | Runs | Duration until `healthy` | Worst p99 before; during; after, ms | Failed requests |
|---|--:|--:|---|--:|
| Rolling | 1 | 97 s | 65; 69; 60 | 0 |
| All at once | 2 | 14 s, from the signal to stop | 56 and 60; 5,046; 59 and 61 | 7,652 and 7,744, all within those 14 s |

An index of 4.5 GB would add at least 23 s to that outage. An earlier rolling reboot on a busy machine gave 124 ms before and 137 ms during it, without a failure.
The preload, the readiness and the slow start were measured only together.

`BenchmarkLargeDisk` with 50 million records, 8 bytes of metadata each, on tmpfs and a busy machine, one run: a start after a crash took 1.75 s. The live heap was
153 MiB at the end of the load and 17 MiB after the start. One sample of 399 MiB followed the load of a second store in the same process.
