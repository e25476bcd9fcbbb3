# One pacer, and progress from the remaining work

Status: current.

## Three controllers

| Controller | Now |
|---|---|
| Latency of a set's disks, against 55 ms | Removed. The scheduler divides a hard disk's time, and the rate at the default floor exceeds what it can transfer. |
| Latency of requests, for moves | Merged into the next, which took over its step size, its baselines and its calibration by the wall clock |
| Latency of requests, for other work | Kept, for flash. With hard disks and clients, the duty cycle is the floor. |

The cost is that records and garbage collection on hard disks no longer speed up under a light load.

The merged controller had to pass the modelled tests of both. Two first attempts did not:

| Attempt | Failure | Remedy |
|---|---|---|
| Moves run at the floor during a calibration, like rebuilds | The baseline included their harm, and the duty cycle averaged 0.19 instead of at most 0.14 | Moves still pause. It is 0.10. |
| The lower of two baselines | It is biased low, and a rebuild got 0.149 instead of at least 0.15 | The median of three: 0.21, with a p99 ratio of at most 1.20 |

Work that harms no client gets 0.82 to 0.93.

The scans of garbage collection and transcoding share `local.Traversal`. The sweep, lifecycle expiry and moves share only the pacer with them: the first has
several stages, and the other two scan a quorum, not one disk.

## Progress

Each step used to add its share of the work that then seemed left, so that progress never fell. When the last records had arrived and were not yet inspected,
nothing seemed left, and 99% was permanent. Progress is now done work over done and remaining work, and the other disks' sizes are the estimate until the inspection has caught up.
It may therefore fall, and its tests permit 0.05. That removed a sync per second, the extrapolation of extents and the accounting of the last pass.

Rebuilds and moves share `pace.Meter`, which omits interruptions from a rate.

## Small objects on tmpfs

200,000 objects of 1 to 4 KiB on 16 servers with one disk each, from the replacement to idle. The host was busy with other work, so only the comparison means anything.

| Objects/s; µs of CPU each | First rebuild | Second |
|---|---|---|
| 586ee3e | 17,200; 202 | 14,400; 300 |
| With these changes | 20,400; 164 | 23,600; 174 |

On an idle host, 586ee3e had 25,000 and 0e13b4f 12,000 to 14,000. That was not repeated, and the cause of that regression was not isolated.
