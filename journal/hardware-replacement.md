# Moving a server to new hardware

Status: current.

Replacing a running server meant rebuilding its 12 disks: 12 sets with one disk less for 35 hours or more.

| Option | Reads per byte | Change to the protocol | Chosen |
|---|--:|---|---|
| Rebuild into a 17th, non-voting member, then swap | 12, with seeks | A member without a position, in catch-up, purges and repair; a second server ID | No |
| Copy records and shards from the old disk by key | 1, with seeks | The same | No |
| Copy the files in passes, the last with the disk closed | 1, sequential | None: to its set, the disk restarts | Yes |

Only the third was built. The new machine keeps the server's ID, so the existing address change covers the rest.

- **Changes are found by size and modification time**, which the copy keeps, so an interrupted copy needs no other state. A file
  written in the last 30 s is always copied again: the kernel sets the time when a write starts, from a coarse clock.
- **Deletions would keep the passes from converging.** Each hole changes a container of up to 1 GiB. The source therefore defers hole
  punching while it is being copied, unless it is 90% full. The last pass still copies each open container and segment whole. Hashes per
  block would save the network that, but not the disk reads, which are the limit.
- **The layout lists replaced disk IDs, not each position's current one.** With the latter, every `disk replace` would need the layout
  record's set, which may be the set that waits for that disk, and a machine with only empty disks would format them before it knows the
  layout. A copy cannot run before its binding because it has no identity file until then.
- **A failed test showed a gap.** The old process exited when most of its disks were replaced. With one of two disks not copied, it kept
  running, and its peers refused the new machine as a duplicate. The binding now also retires the open disks that have no copy.

One run on a busy shared machine, 8 servers x 2 disks in memory, 1.3 GB on the replaced server, `pipeline` at 1,000 requests/s:

| | Disks out of service | Until `healthy` | Repaired after the start |
|---|--:|--:|--:|
| `disk copy` (5.3 s in all) and start | 0.8 s | 3.9 s | 102 objects, 0.4 MB |
| Restart with empty disks | 0.5 s | 6.5 s | Everything |

No request failed after retries, and no answer was wrong. Memory makes the rebuild unrealistically cheap; the point is that the first
row does not grow with the data. It was not measured on hard disks. There the last pass reads up to 1.3 GiB per disk, about 8 s.
