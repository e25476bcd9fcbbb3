# Disk lifecycle and the cluster state

Status: current.

## When to format an empty directory

An unmounted mount point looks like a new disk. Formatting it would rebuild terabytes onto the system disk.

| Option | Outcome |
|---|---|
| Look the path up in the mount table | Rejected by reasoning, not tried: a service sandbox or container bind-mounts the path even when no disk is mounted. |
| Compare the device numbers of the path and its parent | Chosen. A container volume backed by a plain host directory still passes, so the host must not start the container without its disks. |

## Which disk a replacement becomes

Disks are known by identity, so the path does not say which set a new disk belongs to. It takes the identity last seen at its
path, else the path's default, else any that no other path has. Formatting first waits up to 10 s for the other paths'
identities. If the guess was wrong and the original returns, the second to open is refused as a duplicate.

One goroutine per path opens, closes and formats. `disk replace` on a directory emptied under a running store therefore closes
that store before it creates any file.

## Attributing lag

The first version marked a disk as healing when any peer reported it as lagging. After one replacement in a set of 8, `status`
showed 8 healing disks and a failure tolerance of 0, because a disk that has just started reports every peer until that peer has
polled it. A disk now counts as incomplete only if at least (voting disks - parity) peers report it, the number that must hold
an acknowledged write. Any report still keeps the set from being `healthy`.

## Readiness

Requiring quorum in every set would remove all servers from a load balancer when one set fails. Requiring only one set would
report "ready" during startup while most keys fail. A server requires all sets in its first 10 s, and one afterwards.

## Rolling restart

One run: 8 servers x 4 disks on tmpfs, `pipeline` at 3,000 operations/s with 10,000 keys, on a 32-core host that other work kept
at a load average near 90. No request failed after retries and no answer was wrong. The worst p99 was 28 ms before and 35 ms
during the restarts; the load ended before the last of the 8 restarts. SIGTERM to exit took 121 to 229 ms. Returning to
`healthy` took more than the 4 s allowed for the first five servers, and 2.6 to 3.1 s for the last three. The script then
continued although `can-stop` refused.
