# Operator and user trial

Status: current.

A fresh clone was built, packaged and operated from `docs/` alone, on one 32-core host. The servers ran under `nice`, and other
work kept the load average between 50 and 145. The Debian package was unpacked and run; `apt install` and systemd were not tried.

## What worked

| Task | Result |
|---|---|
| `dev` with 4, 5, 15 and 17 servers, then Ctrl-C | No process remained. 17 servers need 16 disks each, as the refusal of 17 x 4 says. |
| Emptied or recreated disks, on a running or stopped server, up to all of its disks | Rebuilt after `disk replace`; no failed request under `pipeline` |
| All 8 servers killed, and 2 of them emptied | Served again once the other 6 had started |
| 200 ms added to one disk's `fdatasync`; `bench hot-key` | `status` named the disk, and `locks --contended` the key |
| Revocation with a server paused, 5 times | Refused everywhere after 1.1 s, or on resumption after a longer pause |
| 534 boto3 checks of edge cases, limits and 36 unusual keys | No deviation. The 5 GiB limit was checked by its header only, and the 5 TiB limit not at all. |
| 250 parts of 5 MiB; 10,000 parts of 135 kB in a build with a lower minimum part size | The 10,000 parts completed in 3 s. Both objects read back after a rebuild and the loss of 2 other servers. |
| Random bytes or truncation in the files of 2 of 8 disks, 10 variants | Every object read back, also without 2 other servers after the repair |

## Defects fixed

- A download that reached a restarted server before its peers did got 503.
- Corrupt shards of large objects were not counted for their disk, so `status` did not name it.
- A 412 lacked the `Condition` element and Amazon's message. s3fs needs both to raise the right exception.
- `dev` on a port in use left a cluster behind, which then refused another `--base-port`.
- `disk replace` failed right after its server's start.
- `can-stop` refuses while disks lag for a moment, which would end the restart loop. It now has `--wait`.
- `status` showed no disks online for a healing server, and no remedy for a corrupt identity.
- The manual gave 1.4 raw bytes per byte for 256 KiB objects. The measured value is 4.04.

Not fixed: both copies of the identity share one 116-byte file, so a single 64-byte overwrite can destroy both. In 9 of the 10
corruption variants a disk then stayed `failed` until it was emptied and replaced.

## Rolling restart

`pipeline` with 5,000 keys on tmpfs, 2 disks per server, no load balancer and no `drain_delay`. Every run is listed that restarted
all of its servers. No request failed after retries, and no answer was wrong. Percentiles are of all operations together.

| Servers | Operations/s | Next restart | p99 before, ms | p99 during, ms | Ratio | Load average |
|---|--:|---|--:|--:|--:|--:|
| 16, first half | 1,000 | after `healthy`, every 5 s | 12.8 | 28.9 | 2.3 | 78 |
| 16, second half | 1,000 | after `healthy`, every 5 s | 9.1 | 11.0 | 1.2 | 51 to 74 |
| 8 | 1,000 | after `healthy`, about 3 s | 8.8 | 19.5 | 2.2 | 61 to 77 |
| 16 | 1,000 | after readiness, about 2.5 s | 13.1 | 81.9 | 6.3 | 61 to 84 |
| 8, two runs | 2,000 | after `healthy`, about 3 s | 26, 29 | 83, 133 | 3.2, 4.6 | 89 to 143 |
| 16, two runs | 2,000 | after readiness, 2 to 3 s | 104, 55 | 221, 105 | 2.1, 1.9 | 133 to 145 |

A ratio below 2 is therefore not established; that needs an idle host. At 1,000 operations/s the excess is mostly in the second of
each restart. When clients used only the 8 of 16 servers that stayed up, p99 was 13.8 ms and the maximum 64 ms over 8 restarts,
without retries. That points to the requests sent to the restarting server, which a load balancer and `drain_delay` should avoid.
