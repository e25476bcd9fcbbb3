# Disk: the CPU time of a commit

Status: current.

On 48 four-core machines the committers took 27% of each server's CPU time, nearly all of it in `pwrite` and `fdatasync`. Their commits
were below 1 ms, so they were appends: 2,100 of them caused 6,900 device writes a second.

## Ways to commit

A throwaway program wrote 6 KiB (8 KiB with padding) to 12 files, 2,100 times a second in all, on one such machine with ext4 on a virtual
flash disk. Medians of six runs, of which three had 4 Go processors and three had 16. That number made no difference.

| Method | CPU per commit, µs | Median duration, µs | Context switches |
|---|--:|--:|--:|
| Append, `fdatasync` | 341 | 620 | 18 |
| Append with `O_DIRECT`, `fdatasync` | 258 | 480 | 15 |
| Pre-written, `fdatasync` | 255 | 380 | 12 |
| **Pre-written, `O_DIRECT`, `fdatasync`** | **200** | **345** | 12 |
| Pre-written, `O_DIRECT` and `O_DSYNC` | 186 | 325 | 12 |
| The same through Linux AIO, completed by an eventfd in the netpoller | 225 | 385 | 16 |
| The same through io_uring and an eventfd | 230 | 430 | 17 |

Both asynchronous interfaces add context switches, and lose. They were not built into the store. `O_DSYNC` is within the noise, and would
hide the sync from `vfs.FS`, on which all crash tests depend. [Another entry](blocking-disk-calls.md) covers processors and pacing.

3f61fe7 pre-writes from 150 µs per commit for groups up to 64 KiB, and writes directly except on a hard disk. With 4 servers of 4 disks on that
machine and `pipeline` at 2,500/s, six alternating runs each: server CPU per request 966 (937-978) µs before and 922 (902-936) after; p99 30 (25-47)
and 26 (18-42) ms. Three earlier pairs gave +7%, -12% and -7% of CPU time. The cost is that the first read of a recent shard goes to the device.

## A 4 KiB PUT on tmpfs

16 servers of 4 disks on 8 cores, as shares of the servers' CPU time:

| Part | Share | Of which |
|---|--:|---|
| Committer | 9.4% | `pwrite` 5%, encryption 1.3%, the path check 0.6% |
| Index lookup of the new key | 7.2% | Pebble's `Get` 5.8% |
| Overlay | 6.0% | Its map 2.8%, its B-tree 2.1% |
| Checkpoints and Pebble's own work | 4.3% | Bucket usage 1.5% |
| Encoding the entries | 0.7% | |

Only the lookup was changed (8967253): it reuses an iterator and consults the last level's filter. Not tried: sorting the overlay only when a scan
or a checkpoint needs it.

Server CPU per request in µs, with 4 servers of 4 disks on tmpfs and 8 cores, in three alternating rounds. The machine's speed varied by 25% between runs.

| Workload | 586ee3e, not encrypted | Without 8967253 | With it |
|---|--:|--:|--:|
| 4 KiB PUT | 397, 488, 471 | 436, 385, 483 | 418, 371, 477 |
| `pipeline` | 243, 223, 194 | | 255, 237, 218 |

PUT gained 1 to 4%, and cannot be told from 586ee3e. `pipeline` still completed 4 to 9% fewer requests than 586ee3e, and 16% fewer in one earlier pair.
Encryption is 2% of its profile.
