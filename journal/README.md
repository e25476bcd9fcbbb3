# Journal

One entry per design decision: the problem, the options, their measurements, and what failed. An entry describes the code at the time
of its decision, and its figures often come from a busy machine. [docs/](../docs) describes the product as it is now.
The first line of an entry says whether its decision is current, superseded or reverted.

## Locks and records

- [Many clients that update one key conditionally](conditional-updates.md)
- [Loads, hedges and the size of the holder's cache](holder-loads.md)
- [Combining a hot key's requests](hot-key-combining.md)
- [Inline objects: shard count, size limit and device operations](inline-shards.md)
- [Writes that arrive late](late-writes.md)
- [Late writes by signing time, 507, and unknown outcomes](send-time.md)
- [The cost of a listing, and 480 servers](listing-cost.md)
- [Listing after many deletions](listing-tombstones.md)
- [Per-key locks or range locks](lock-granularity.md)
- [Majority locks instead of a consensus log](locks-not-consensus.md)
- [The lock and record protocol](record-protocol.md)
- [One seek for a cold small GET](small-object-bodies.md)
- [Tickets as token ranges](write-tickets.md)

## Disk storage

- [Disk calls and the Go scheduler](blocking-disk-calls.md)
- [Disk: bad sectors, lost entries and exhausted resources](disk-damage.md)
- [Disk: the CPU time of a commit](disk-commit-cost.md)
- [Disk: optional flash](disk-flash.md)
- [Disk: 30 minutes with all background work](disk-long-run.md)
- [Disk: an overload that sustained itself](disk-overload.md)
- [Disk: index block size, and 50 million records](disk-index-blocks.md)
- [Disk lifecycle and the cluster state](disk-lifecycle.md)
- [Disk: writes that neither block nor read the index](disk-overlay.md)
- [Disk: one seek per commit](disk-prewritten-log.md)
- [Disk: compaction, index rebuilds and damage](disk-recovery.md)
- [Disk: destroyed sectors and retired keys](disk-sectors-and-keys.md)
- [Disk: measuring the medium once](disk-media.md)
- [Disk: reading the index before serving](disk-index-preload.md)
- [Disk: one I/O scheduler](disk-scheduler.md)
- [Sharing a hard disk by measured time](disk-time-shares.md)
- [An own log, with Pebble only as its index](own-log.md)

## Extents

- [Containers instead of a file per shard](extent-containers.md)
- [A disk that fails during an upload or a read](extent-failover.md)
- [Extent layout: unit size, shard count and throughput](extent-layout.md)
- [Objects of 128 KiB to 8 MiB](extent-medium-objects.md)
- [The seeks of uploads and deletions](extent-write-seeks.md)
- [Slow clients, paused gateways and absent servers](extent-slow-clients.md)
- [Uploads that do not depend on the slowest server](extent-spare-shards.md)
- [Streams on hard disks, and one large file](extent-streams.md)

## Healing

- [Finding unreferenced extents](heal-garbage-collection.md)
- [Rebuilding on hard disks](heal-hard-disks.md)
- [One repair queue, and healing that nothing single can stop](heal-one-queue.md)
- [Pacing background work](heal-pacing.md)
- [Rebuilding hard disks at the peak load](heal-physical-order.md)
- [Pacing a rebuild by rate](heal-rebuild-rate.md)
- [Client reads beside a rebuild, and the last gaps in its rate](heal-read-priority.md)
- [Decoding repairs at the sources](repair-at-sources.md)
- [One pacer, and progress from the remaining work](one-pacer.md)

## Peer transport

- [Moving keys away from overloaded and stalled servers](overloaded-holders.md)
- [An own peer transport](own-transport.md)
- [Peer health by group, and what a load balancer sees](peer-health.md)
- [Addresses, DNS and duplicate processes](peer-handshake.md)
- [Sizing the send window](transport-flow-control.md)
- [When the transport writes](transport-flushing.md)
- [Keeping Control latency low beside bulk data](transport-priorities.md)

## Objects and the S3 API

- [The audit log and key policies](audit-and-policies.md)
- [Permissions and logs that fail safely](access-and-logs.md)
- [Proving that a copy is equal](migration-and-backup.md)
- [CORS and lifecycle rules](bucket-rules.md)
- [Many buckets, uploads and parts](large-counts.md)
- [Bucket usage and quotas](bucket-usage.md)
- [A coordinator for each quota](quota-coordinator.md)
- [Storing and caching access keys](object-access-keys.md)
- [A PUT that races with DeleteBucket](object-bucket-deletion.md)
- [Long layouts, and the cost of the object layer](object-layout.md)
- [Atomic multipart completion](object-multipart.md)
- [The packages of the object layer](object-packages.md)
- [One fair queue](fair-queue.md)
- [Admission control](s3-admission.md)
- [Throughput far beyond saturation](overload-collapse.md)
- [Idle and slow connections](s3-connections.md)
- [Inputs that are honoured or refused, and what real clients send](s3-inputs.md)
- [One system call per response](s3-response-writes.md)

## Upgrades and operations

- [Cluster-wide views without a collector](console-and-metrics.md)
- [Encryption at rest](disk-encryption.md)
- [Draining, and testing the manual](drain-and-procedures.md)
- [Where the cluster's format version lives](format-versions.md)
- [Moving a server to new hardware](hardware-replacement.md)
- [The layout as data](layout-as-data.md)
- [Moving slots between sets](slot-moves.md)
- [Adding and retiring servers on separate machines](resize-separate-machines.md)
- [Pacing slot moves](move-pacing.md)
- [Moves in batches](move-batches.md)
- [A failing test for each rule of moves](move-rules.md)
- [Problems of clients and buckets, resize progress and replaced machines](operator-status.md)
- [Operator and user trial](operator-trial.md)
- [Go runtime defaults](runtime-defaults.md)
- [Huge pages for the heap](huge-pages.md)
- [Rotating the root key and the cluster secret](secret-rotation.md)
- [What `healthy` means](status-healthy.md)

## Fault tests

- [Faults that the generators lacked](fault-generators.md)
- [Sharing what one server knows about a fault](fault-reports.md)
- [Independent promise check](promise-check.md)
- [Checking late, refused and unanswered writes](late-write-checks.md)
- [Can the simulation fail?](simulation-mutations.md)
- [Simulating the production code](simulation.md)
- [Flaky in-process tests](flaky-tests.md)
- [Flaky tests of real processes](flaky-process-tests.md)

## Measurements

- [Baseline](baseline.md)
- [The load generator's CPU cost and checks](bench-generator.md)
- [MinIO on one host](bench-minio.md)
- [Where the CPU time of one host goes](one-host-cpu.md)
- [The CPU time of ranges and large transfers](large-transfer-cpu.md)
- [Measurements of the first storage format](first-format-results.md)
- [One host: against the baseline 80797c9, and attempts on large transfers](one-host-results.md)
- [Latency and faults on separate machines](separate-machines.md)
