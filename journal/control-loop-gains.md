# What each control loop gains

Status: current.

A loop is kept only while its own gain, measured by switching it off alone, exceeds the range of three runs.
[The manual](../docs/control-loops.md) lists the loops. This entry collects their gains, and each link has the method.
Loops marked "one run", and the two that [stayed without a gain](expected-delay.md#each-loop-switched-off), do not meet that rule.

| Loop | Signal | Own gain |
|---|---|---|
| Fair queue | Cost served to each owner; a queue that does not drain | [GET p99 of 82 instead of 1,162 ms, and 0 instead of 535 failures](fair-queue.md), beside a burst on modelled disks |
| Processor limit | Scheduling delay above 20 ms | [45,200 instead of 32,000 operations/s](overload-collapse.md) at 1,200 clients per server; one run |
| Refusal delay | Over 500 refusals/s per processor | [84% instead of 32% of the capacity](s3-admission.md) at three times that load; one run |
| Slow client | A transfer below 1 MiB/s | Slow clients [block no other transfer](s3-connections.md) |
| Preemption | A key waits for buffers within its share | [Half instead of a sixteenth](bugs/bug-long-transfers.md) of a full pool for a second key |
| Lifecycle budget | Duration of a scan; number of buckets and sets | [0.17 instead of 0.96 cores](large-counts.md) with 10,000 idle buckets, together with a cheaper queue; one run |
| Quota measurement | Writes that wait for space | [No refusal far below a quota](quota-coordinator.md) |
| Set outage | A set fails every call for 4 s | Its requests fail [within 0.1 instead of 4 s](fair-queue.md) |
| Hedge | A read later than recent ones; a holder silent for 50 ms | [GET p99 of 65-99 instead of 168-215 ms](expected-delay.md#each-loop-switched-off) beside a disk that retries 5% of its reads |
| Expected delay | What each server reports about itself and its disks | [GET p99 of 60-66 instead of 246-266 ms](expected-delay.md#each-loop-switched-off) beside a slow disk |
| Combining | 4 calls of a key in flight | [81,200 instead of 55,000 GETs/s](hot-key-combining.md) of one key; one run |
| Conflict delay | Over 2,000 failed `If-Match` of a key per second | See [its entry](conditional-updates.md) |
| Purge pause | Duration of a step | See [its entry](holder-loads.md#purges) |
| Repair window | Requests for shards take over 1 s, or 5 s for extents | [400 objects within 160 s instead of 40 to 90](bugs/rebuild-over-slow-link.md) at 10 Mbit/s |
| Index reload | Evicted pages of the index, every 30 s | [GET p99 of 49-52 instead of 92-158 ms](expected-delay.md#each-loop-switched-off), 50 s after an eviction |
| Disk shares | Mean disk time of each class; age and number of the waiting reads | See [its entry](disk-time-shares.md) |
| Read depth | The smallest backlog of an access key | [No refusal instead of about 180 a second](rebuild-headroom.md) at three times the peak load; a model |
| Healing deadlines | Small reads take over 42% of a hard disk; it idles for 15% | [38 instead of 29 MB/s; ranges in 38 instead of 53 ms](rebuild-headroom.md); a model |
| Write credits | The log on a hard disk grows by over 8 MiB/s, or 1 MiB of it awaits a commit | See [its entry](disk-credits.md#small-writes) |
| Compaction debt | Garbage in the log, against its live bytes and the free space | See [its entry](disk-credits.md#compaction-debt) |
| Pre-writing | Most commits are slow and small | [PUT median 29 instead of 41 ms](disk-prewritten-log.md); one run. Without the signal, [2.2 instead of 1.2 bytes are written per byte](disk-time-shares.md) on tmpfs |
| Aligned commits | Median round trip above 1 ms | [p99 144 instead of 170 ms](blocking-disk-calls.md) at a limit of IOPS; two runs |
| Small commits | Over 1,000 commits of up to 64 KiB a second on an SSD | See [its entry](bulk-load.md) |
| Hot keys | 20 PUTs or GETs of one larger object in 10 s at a gateway | See [its entry](size-cliffs.md) |
| Upload batches | 25 concurrent extents a second on hard disks | See [its entry](extent-write-seeks.md) |
| Upload credits | Each owner's demand for a disk; whether the disk serves small requests | [No failure instead of 112 in 120 uploads](disk-credits.md), on modelled disks |
| Lagging spare | One disk holds up an upload for a third of its time | [550-608 instead of 402-422 MB/s](expected-delay.md#each-loop-switched-off) beside a disk with slow writes |
| Read-ahead | Bytes that the client has accepted, and its rate | See [its entry](extent-slow-clients.md) |
| Duty cycle | p99 of a server's requests against a baseline; lost disks of a set | [0.8 to 0.9 instead of 0.1](one-pacer.md) for work that harms no client, in a model |
| Repair balancer | Latency of each source | [51-55 instead of 36-41 MB/s](expected-delay.md#each-loop-switched-off) beside a slow source |
| Send window | Highest recent delivery rate; lowest round trip | [Small p99 of 39 instead of 274 ms](transport-flow-control.md) at 1 Gbit/s; one run |
| Jitter headroom | Average fall of the round trip | [511-554 instead of 261-322 MB/s](transport-flow-control.md) with 10 ms of jitter |
| Loss limit | Over 2% of the bytes retransmitted | [Small p99 of 21 instead of 83 ms](transport-flow-control.md) behind a shallow queue; one run |
| Window drain | 40 ms of every 5 s | [A queue of 11 instead of 23 ms](transport-flow-control.md) after two minutes; a model |
| Write budget | Socket writes per typical round trip | [13 to 30% less CPU time per call](transport-flushing.md) |
| Peer health | Pings, against the group's median | [PUT p99 of 9-120 ms instead of 4.7-4.9 s](expected-delay.md#each-loop-switched-off) in the first 5 s of a pause |
| Shedding | Median round trip to or from this server, against the group's | [Worst p99 of 9 instead of 35 ms](starved-server.md#results) on modelled flash, while one server runs a quarter of the time |
| Slow start | Uptime, against the group's | [None on one host](expected-delay.md#each-loop-switched-off); not measured on separate machines |
