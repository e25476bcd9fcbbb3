# Journal

Each entry records one design decision: the problem, the options, their measurements, and what failed. It describes the code at the time
of that decision, and its figures often come from a busy machine. [docs/](../docs) describes the product as it is now.
An entry's first line says whether it is current, superseded or reverted. Entries for single [bugs](#bugs) are listed last.

To learn the design, start with [majority locks](locks-not-consensus.md), [the record protocol](record-protocol.md), [the log](own-log.md),
[containers](extent-containers.md), [the simulation](simulation.md) and [the main job at full size](full-size-run.md).

## Locks and records

- [Majority locks instead of a consensus log](locks-not-consensus.md). Why there is no Raft group for each set, and what that costs.
- [The lock and record protocol](record-protocol.md). The budget of calls for each operation, request lists and incarnations.
- [Per-key locks or range locks](lock-granularity.md). Reads keep per-key locks, and writes get partition locks.
- [Tickets as token ranges](write-tickets.md). A write applies at most once without an earlier round trip.
- [Combining a hot key's requests](hot-key-combining.md). Gateways combine waiting requests, so a holder's queue stays short.
- [Many clients that update one key conditionally](conditional-updates.md). The losers' retries must leave time for the winner.
- [Inline objects: shard count, size limit and device operations](inline-shards.md). Seeks against space for small objects.
- [One seek for a cold small GET](small-object-bodies.md). The preferred holder's disk stores the whole body.
- [Loads, hedges and the size of the holder's cache](holder-loads.md). A cold read no longer delays its key's writes or outlives its client.
- [The cost of a listing](listing-cost.md). Fewer messages for a LIST that asks every set.
- [Listing after many deletions](listing-tombstones.md). Disks skip tombstones instead of sending them.

## Late writes and revocation

- [Late writes by signing time, 507, and unknown outcomes](send-time.md). A retry tells a wrong clock from a delay.
- [Writes that arrive late](late-writes.md). The first design, which measured only the delay inside the server. *Superseded.*
- [The rules of a write as arguments](write-rules.md). An explicit object replaces values in a context.
- [An authorization expires on the holder's clock](expiry-of-authorizations.md). The holder enforces the 3 s of a revocation.

## Versions and object lock

- [A model of object versions](model-of-versions.md). Heads and rows, designed in a model before the product.
- [Object versions in the record protocol](versions.md). The three rules of that model that the product had to replace.
- [Versions in the S3 API, their expiry, and the restore of a bucket](versions-for-users.md). Who may destroy a version, and hot keys with many versions.
- [Where object lock is enforced](protection-at-the-holder.md). The holder checks each removal in the key's order.
- [Object lock above the records, and its checker](object-lock-for-users.md). The default retention, the S3 API and the permissions.

## The log and index of a disk

- [An own log, with Pebble only as its index](own-log.md). A checksummed log is the only source of truth.
- [Disk: writes that neither block nor read the index](disk-overlay.md). Recent changes stay in memory until a checkpoint.
- [Disk: one seek per commit](disk-prewritten-log.md). Segments are filled with zeros, so a sync needs no journal commit.
- [Disk: the CPU time of a commit](disk-commit-cost.md). Ways to write and sync a group on flash.
- [Disk calls and the Go scheduler](blocking-disk-calls.md). Short syncs held the runtime's processors.
- [Disk: compaction, index rebuilds and damage](disk-recovery.md). The change log and removals must outlive compaction.
- [Disk: bad sectors, lost entries and exhausted resources](disk-damage.md). Which state survives a lost entry.
- [Disk: destroyed sectors and retired keys](disk-sectors-and-keys.md). No write may touch a sector with acknowledged bytes.
- [Disk lifecycle and the cluster state](disk-lifecycle.md). When an empty directory may be formatted, and which disk it becomes.
- [Disk: index block size, and 50 million records](disk-index-blocks.md). Larger blocks for restarts, heap and listings.
- [Index: compression and packed rows](index-compression.md). MinLZ, Zstandard and packed rows for realistic keys.
- [Disk: reading the index before serving](disk-index-preload.md). A rebooted disk must not seek for each lookup.
- [Index: staying in the page cache](index-residency.md). The index's pages are marked as used, so the kernel evicts others.
- [Index: when it exceeds the memory](index-beyond-memory.md). A disk refuses a read for which it would seek.
- [Disk: optional flash](disk-flash.md). The index and the newest segments move to one flash device.
- [Flash: the body cache, and 150 million records](flash-body-cache.md). The rest of that device caches small bodies.

## Scheduling a hard disk

- [Sharing a hard disk by measured time](disk-time-shares.md). Each class of I/O gets a share of the disk's time.
- [Giving a rebuild's sources less to do](disk-deadlines.md). Commits by deadline, and shorter maintenance calls.
- [The main job at two and three times the peak load](rebuild-headroom.md). Read depth and longer turns for healing.
- [Disk: an overload that sustained itself](disk-overload.md). Queued reads that the load did not require.
- [Disk: measuring the medium once](disk-media.md). A probe at the first start replaces a guess from every read.
- [Disk: one I/O scheduler](disk-scheduler.md). The first scheduler, with fixed deadlines. *Superseded.*

## Extents

- [Containers instead of a file per shard](extent-containers.md). Sparse files with holes save the filesystem's seeks.
- [Uploads that do not depend on the slowest server](extent-spare-shards.md). One spare shard, which transcoding later removes.
- [Objects of 128 KiB to 8 MiB](extent-medium-objects.md). Fewer data shards trade space for seeks.
- [Packs](packs.md). Settled medium objects share wide extents.
- [Streams on hard disks, and one large file](extent-streams.md). Keeping all disks busy with multipart transfers.
- [The seeks of uploads and deletions](extent-write-seeks.md). Attributing each seek, and batching flushes.
- [Fewer seeks for uploads](upload-seeks.md). Large PUTs, and clients that send one part at a time.
- [Fewer seeks for downloads](download-seeks.md). Where a download's disk time goes, and a regression that was noise.
- [Slow clients, paused gateways and absent servers](extent-slow-clients.md). Slow transfers must not hold shared memory.
- [Popular objects from memory](extent-read-cache.md). A block cache at the disks' servers.
- [A contended key above the inline limit](contended-uploads.md). An intent lets only the winner write shards.
- [One more byte: hot keys above the inline limit](size-cliffs.md). Hot keys are stored inline up to 1 MiB.
- [A disk that fails during an upload or a read](extent-failover.md). Encoding again after a failure, and decoding around one. *Superseded.*
- [Extent layout: unit size, shard count and throughput](extent-layout.md). The first choice of units and shard counts. *Superseded.*

## Healing and garbage collection

- [Catching up with 50 million records](catch-up.md). Cursors with spans, digests and a bulk copy.
- [Copying 50 million records in two hours](bulk-copy.md). The source lists records in log order from its index.
- [One repair queue, and healing that nothing single can stop](heal-one-queue.md). One queue for records and extents, with a capacity for each.
- [Rebuilding hard disks at the peak load](heal-physical-order.md). Shards are rebuilt in the order in which they lie on a peer.
- [Client reads beside a rebuild, and the last gaps in its rate](heal-read-priority.md). The p99 and the rate of rebuilds and sweeps.
- [Decoding repairs at the sources](repair-at-sources.md). The rebuilding server receives one shard instead of eleven.
- [Finding unreferenced extents](heal-garbage-collection.md). An index of extents by parent.
- [One pacer, and progress from the remaining work](one-pacer.md). Three controllers become one.
- [Pacing a rebuild by rate](heal-rebuild-rate.md). Token buckets give the floor a guaranteed rate.
- [Pacing scans by disk time](disk-time-pacing.md). A step's duration was the wrong cost.
- [Pacing background work](heal-pacing.md). The first duty cycle. *Superseded.*
- [Rebuilding on hard disks](heal-hard-disks.md). The first rebuild on modelled disks. *Superseded.*

## Peer transport and slow servers

- [An own peer transport](own-transport.md). One TLS connection for each pair, with four classes.
- [Keeping Control latency low beside bulk data](transport-priorities.md). Small frames and a window protect lease refreshes.
- [Sizing the send window](transport-flow-control.md). Four designs, and why jitter defeated the first.
- [When the transport writes](transport-flushing.md). Small frames share a write under load.
- [Addresses, DNS and duplicate processes](peer-handshake.md). Changed addresses, slow DNS, and two processes with one name.
- [Peer health by group, and what a load balancer sees](peer-health.md). Servers are compared within their group.
- [Sharing what one server knows about a fault](fault-reports.md). Servers report slow disks and silent peers to each other.
- [Moving keys away from overloaded and stalled servers](overloaded-holders.md). A few slow machines set the cluster's p99.
- [A server that is slow but alive](starved-server.md). It also gives up its clients and its disks' reads.
- [One expected delay for each disk and class](expected-delay.md). One estimate replaces seven rules for avoiding disks.

## Admission and overload

- [One fair queue](fair-queue.md). Every queue serves access keys equally.
- [Credits from the disks](disk-credits.md). Disks limit the bytes in flight, instead of gateways guessing.
- [Throughput far beyond saturation](overload-collapse.md). Two causes of a collapse with thousands of clients.
- [A bulk load of tiny objects, and their deletion](bulk-load.md). Less padding, and bundles for DeleteObjects.
- [Idle and slow connections](s3-connections.md). Thousands of open connections must not exclude others.
- [Admission control](s3-admission.md). The first gates, and paced refusals. *Superseded.*
- [What each control loop gains](control-loop-gains.md). One table for all loops.

## Objects, buckets and the S3 API

- [The packages of the object layer](object-packages.md). One type with 112 methods is split by job.
- [Long layouts, and the cost of the object layer](object-layout.md). An index in the extent map, for ranges of 10,000 parts.
- [Atomic multipart completion](object-multipart.md). Two records change without a transaction.
- [A PUT that races with DeleteBucket](object-bucket-deletion.md). A scope can close during a write.
- [Removing the records of deleted buckets](deleted-buckets.md). The record moves to a kind that listings do not read.
- [CORS and lifecycle rules](bucket-rules.md). Where the documents are stored, and who runs the expiry.
- [One cache for bucket configurations](bucket-configuration.md). One server scans, and the others poll it.
- [Many buckets, uploads and parts](large-counts.md). 10,000 buckets, uploads or parts.
- [Bucket usage and quotas](bucket-usage.md). Each disk counts in its checkpoint.
- [A coordinator for each quota](quota-coordinator.md). Small local shares, and one server for the rest.
- [The feed of events](event-feed.md). Lanes of records deliver each event at least once.
- [Inputs that are honoured or refused, and what real clients send](s3-inputs.md). Each operation lists its inputs, and others are refused.
- [One system call per response](s3-response-writes.md). Batched writes showed no gain. *Reverted.*

## Access and encryption

- [Storing and caching access keys](object-access-keys.md). One mergeable table in three sets.
- [Expired access keys](expired-keys.md). A creation revokes them before they fill the table.
- [Temporary credentials without stored state](temporary-credentials.md). A session is an encrypted token.
- [The audit log and key policies](audit-and-policies.md). Their cost on the path of every request.
- [Permissions and logs that fail safely](access-and-logs.md). Indirect deletions, frozen machines and lost lines.
- [Bucket policies without a new single point of failure](bucket-policies.md). Every set has a copy of the policy.
- [Rotating the root key and the cluster secret](secret-rotation.md). Rolling restarts replace an outage.
- [Encryption at rest](disk-encryption.md). Files keep their sizes and offsets.

## Growing and shrinking

- [The layout as data](layout-as-data.md). A stored slot table replaces a formula.
- [Moving slots between sets](slot-moves.md). Slots are assigned at once, and keys are read through.
- [Moves in batches](move-batches.md). Keys move in the order of their writes.
- [Pacing slot moves](move-pacing.md). Why a move doubled the p99. *Superseded.*
- [Moving a server to new hardware](hardware-replacement.md). Copying disks instead of rebuilding them.

## Upgrades and operations

- [Where the cluster's format version lives](format-versions.md). Two numbers in each disk's identity.
- [Reading from format version 1, but operating only from 4](format-floor.md). An explicit migration replaces the old writers.
- [What `healthy` means](status-healthy.md). It must cover every acknowledged write.
- [The cost of a status](status-cost.md). Scrapes share one status.
- [Cluster-wide views without a collector](console-and-metrics.md). Any server shows the whole cluster.
- [Problems of clients and buckets, resize progress and replaced machines](operator-status.md). What only one server or client could see.
- [Draining, and testing the manual](drain-and-procedures.md). Long downloads finish, and tests run the documented commands.
- [Two defaults that needed a caveat](safe-defaults.md). The drain delay, and unmounted directories.
- [One HAProxy configuration for 2.6 to 3.4](proxy-versions.md). Three faults that CI's single version had hidden.
- [Proving that a copy is equal](migration-and-backup.md). Sizes and times prove nothing, so bytes are compared.
- [Fencing the earlier runs of skerry-copy](copy-leases.md). A lease in the destination, and signatures that expire with it.
- [Go runtime defaults](runtime-defaults.md). Garbage collection and thread counts.
- [Huge pages for the heap](huge-pages.md). A smaller gain than the first experiment suggested. *Reverted.*

## Test methods

- [Simulating the production code](simulation.md). Replaying whole clusters from a seed.
- [Can the simulation fail?](simulation-mutations.md) Each safety rule is removed in turn.
- [A failing test for each rule of moves](move-rules.md). Mutations of the real code of moves.
- [Faults that the generators lacked](fault-generators.md). Faults that directed tests had found first.
- [Checking late, refused and unanswered writes](late-write-checks.md). Three gaps of the random tests.
- [Checking histories of versions](checker-of-versions.md). Bounds for each version, and a search for the rest.
- [Checking packs](checking-packs.md). A workload in which packs are really removed.
- [The duration of CI](ci-schedule.md). One build for all mutations, and one dependency graph.
- [Flaky in-process tests](flaky-tests.md). Virtual time does not fix the order of goroutines.
- [Flaky tests of real processes](flaky-process-tests.md). Failures on an overloaded host.
- [Flaky test of pre-written segments](flaky-prewrite-test.md). The test was wrong, not the product.
- [Tests that depend on getting a processor](starved-tests.md). The tests of the S3 API moved to virtual time.

## Checks and reviews

- [Independent promise check](promise-check.md). Recorded histories against each guarantee.
- [A model-run check of the catch-up, the upgrade and the caches](check-of-catch-up-and-caches.md). No loss, and one bug in the upgrade.
- [A model-run check of object lock, packs and events](check-of-locks-packs-and-events.md). No loss of objects, and one lost event.
- [A model-run check of the promises, on 16 and 48 processes](final-promise-check.md). No loss and no wrong answer with all features in use.
- [Upgrades with the real binaries of each release](final-upgrade-check.md). Old data stays whole through versioning and packing.
- [All scenarios, and 3,000 new seeds](final-scenarios-and-seeds.md). They found two losses in versioning and a doubled timeout, which are fixed.
- [Adding and retiring servers on separate machines](resize-separate-machines.md). Growth and retirement under power losses.
- [Operator and user trial](operator-trial.md). A fresh clone, operated from the manual alone.
- [The earlier forms of loosened tests](loosened-tests.md). Each stricter form was run again.
- [A model's review of the tests that changed after commit 8726206](review-of-changed-tests.md). Which changes made a test weaker.

## Measurements

- [The main job: the final measurement](final-main-job.md). Where the time goes at full size and on 48 machines, in runs that alternate with commit 8726206.
- [Large transfers and other loads: the final measurement](final-transfers.md). Alternating runs against MinIO, and the obstacle to each missed target.
- [The main job at full size](full-size-run.md). Where the time goes with 50 million records on each disk.
- [What 48 machines wait for](waits-on-48-machines.md). Why the cluster saturates with idle cores.
- [Latency and faults on separate machines](separate-machines.md). The first runs on 16 and 48 machines.
- [Disk: 30 minutes with all background work](disk-long-run.md). Compaction, purges and the sweep beside the load.
- [Where the CPU time of one host goes](one-host-cpu.md). The cost of a small request, and its floor.
- [The CPU time of ranges and large transfers](large-transfer-cpu.md). Each pass over the bytes.
- [What the fixes since 071869f cost together](cost-of-the-fixes.md). Alternating runs on one host.
- [The load generator's CPU cost and checks](bench-generator.md). The generator shares the servers' cores.
- [MinIO on one host](bench-minio.md). The figures for comparison.
- [One host: against the baseline 80797c9, and attempts on large transfers](one-host-results.md). The first ratios to the baseline. *Superseded.*
- [Measurements up to release 071869f](second-format-results.md). The figures that were published until then, with their goals. *Superseded.*
- [Measurements of the first storage format](first-format-results.md). The figures published with commit 586ee3e. *Superseded.*
- [Baseline](baseline.md). Commit 80797c9. *Superseded.*

## Bugs

- [A backup deleted a renamed object of the next run](bugs/backup-deleted-object-of-next-run.md)
- [A deletion in an added set left no version](bugs/deletion-in-added-set-left-no-version.md)
- [A read waited for an outage twice](bugs/read-waited-for-outage-twice.md)
- [With high parity, a deletion after the start of versioning left no version](bugs/high-parity-recovered-outdated-deletion.md)
- [`heal compact` skipped an object with an unreadable extent map](bugs/erasure-skipped-unreadable-extent-map.md)
- [A test fixture left the healer with an old repair queue](bugs/fixture-left-healer-with-old-queue.md)
- [A bad sector or read-only flash made a change of `flash` fail for ever](bugs/flash-change-with-damage.md)
- [A change that a slow upload absorbed left no start time](bugs/absorbed-change-left-no-start-time.md)
- [A completion got 412 because of its own object](bugs/completion-failed-its-own-condition.md)
- [A completion without two servers rewrites its upload](bugs/completion-reencodes-upload.md)
- [A copy beside the switch restored the marker of a finished migration](bugs/migration-marker-returned.md)
- [A copy onto its own key lacked redundancy](bugs/self-copy-lacks-redundancy.md)
- [A copy that outlasted the switch replaced the applications' new objects](bugs/copy-outlasted-switch.md)
- [A crash and the last audit lines](bugs/audit-lines-in-a-crash.md)
- [A crash lost the audit lines of finished lifecycle deletions](bugs/lifecycle-lines-waited-for-page.md)
- [A cut link hides a gateway's latest writes from a quota](bugs/quota-measured-disk-cut-off.md)
- [A dead drive ended `disk copy`](bugs/dead-drive-ended-copy.md)
- [A delayed abort discarded newer parts](bugs/delayed-abort.md)
- [A delayed completion or tag change undid a newer change](bugs/delayed-completion-and-tags.md)
- [A delayed request lowered the recorded lead of a client's clock](bugs/delayed-request-lowered-clock-lead.md)
- [A deleted small object stays in the log](bugs/deleted-small-object-stays.md)
- [A destroyed sector dropped the damage reports](bugs/destroyed-sector-dropped-damage-reports.md)
- [A destroyed sector in the log's last group](bugs/destroyed-sector-in-last-group.md)
- [A disk outage confirmed encryption although flash held plaintext](bugs/disk-outage-confirmed-encryption.md)
- [A disk that was filled gradually beside a backlog on flash refused deletions](bugs/gradual-fill-beside-flash-backlog.md)
- [A download that paused near its end was reset](bugs/paused-download-lost-its-end.md)
- [A download whose first pin failed was unprotected](bugs/download-with-refused-pin.md)
- [A drain did not wait for some virtual-host requests](bugs/drain-ignored-virtual-host-key.md)
- [A drain did not wait for the end of a download](bugs/drain-ignored-unsent-responses.md)
- [A failed `disk replace` discarded intact flash](bugs/failed-replace-discarded-flash.md)
- [A failed disk delayed garbage collection](bugs/failed-disk-delayed-collection.md)
- [A fatal error in Pebble blocked its caller](bugs/pebble-fatal-error.md)
- [A format erased another program's files](bugs/format-erased-foreign-files.md)
- [A test assumed that compaction trims every cursor](bugs/cursor-outlasted-compaction.md)
- [A deleted table counted twice as free space](bugs/deleted-table-counted-twice.md)
- [A disk that an earlier release had filled could not start](bugs/no-space-to-start.md)
- [A full disk spent the space that deletions need](bugs/full-disk-reserve.md)
- [A full repair queue dropped the reports of corrupt inline shards](bugs/queue-overflow-dropped-inline-shards.md)
- [A growth reported missing disks in a healthy set](bugs/growth-reports-missing-disks.md)
- [A host called `server2` selected another server](bugs/host-named-like-a-server.md)
- [A host that was added again could not be named](bugs/readded-host.md)
- [A hung certificate file blocked a start](bugs/bug-hung-certificate.md)
- [A hung disk blocked its server's other disks and its own replacement](bugs/hung-disk-locks.md)
- [A hung disk stalled `disk copy`](bugs/hung-disk-stalled-copy.md)
- [A hung sweep or rebuild blocked the replacement of its disk](bugs/hung-healing-blocked-replacement.md)
- [A large backlog on flash kept an exhausted disk from voting](bugs/large-flash-backlog.md)
- [A late write failed after 64 tickets that authorized nothing](bugs/late-write-never-got-a-ticket.md)
- [A lifecycle pass across midnight delayed the next by a day](bugs/lifecycle-pass-across-midnight.md)
- [A lifecycle scan skipped a page after an outage, and lost its position in a restart](bugs/lifecycle-scan-loses-work.md)
- [A lifecycle scanner without a quorum was not replaced](bugs/cut-off-lifecycle-scanner.md)
- [A long metadata name made an object unreadable through HAProxy](bugs/long-metadata-name-through-proxy.md)
- [A new quota ignored running uploads](bugs/quota-set-during-upload.md)
- [A parity above a quarter of the set broke three promises](bugs/high-parity.md)
- [A part that got 404 was in the object](bugs/refused-part-in-object.md)
- [A partly disconnected coordinator refused writes into an empty bucket](bugs/quota-cut-off-coordinator.md)
- [A partly disconnected holder delayed writes by 5 s](bugs/partly-disconnected-holder.md)
- [A pause of a gateway was taken for the lead of a client's clock](bugs/pause-taken-for-clock-lead.md)
- [A paused abort or DeleteBucket discarded newer parts and uploads](bugs/paused-abort-and-bucket-deletion.md)
- [A paused gateway committed an upload after its key's revocation](bugs/revoked-key-after-last-read.md)
- [A paused gateway's uploads did not count toward a quota](bugs/quota-paused-gateway.md)
- [A paused quota coordinator delayed writes by 1.9 s](bugs/quota-paused-coordinator.md)
- [A peer with a lossy link was readmitted every few seconds](bugs/lossy-peer-readmitted.md)
- [A power loss during recovery deleted the purge epoch](bugs/power-loss-during-recovery.md)
- [A re-encoding truncated its extent](bugs/reencoding-truncates-extent.md)
- [A rebuild never ended under steady writes](bugs/rebuild-under-writes.md)
- [A rebuild omits the extents that only a download still reads](bugs/pinned-extents-are-not-rebuilt.md)
- [A rebuild over a slow link discarded most of what it received](bugs/rebuild-over-slow-link.md)
- [A rebuild over a slow link let leases expire](bugs/rebuild-expires-leases.md)
- [A rebuild stalled on a link that delivered no whole request in time](bugs/rebuild-request-size.md)
- [A rebuild without space and a move waited for each other](bugs/rebuild-and-move-waited-for-each-other.md)
- [A removed quota returned from one server's disks](bugs/quota-returned-from-disk.md)
- [A removed server kept the previous format version](bugs/removed-server-kept-format-version.md)
- [A removed server of the old release kept serving after `finalize`](bugs/finalize-beside-old-removed-server.md)
- [A replaced machine started with a disk that the copy had omitted](bugs/omitted-copy-kept-its-machine.md)
- [A replaced machine with its successor's address kept running](bugs/replaced-machine-same-address.md)
- [A replaced or restored disk failed uploads](bugs/rejoining-disk-fails-uploads.md)
- [A replacement inherited the read slots of a hung disk](bugs/replacement-inherits-hung-reads.md)
- [A reserve below one segment could not be regained](bugs/reserve-below-one-segment.md)
- [A restart dropped a requested sweep](bugs/restart-dropped-requested-sweep.md)
- [A restart suspended the quotas of a cluster that began at format version 1](bugs/quota-before-format-version.md)
- [A restricted self-copy erased concurrent tags](bugs/bug-self-copy-tags.md)
- [A resumed disk copy kept a corrupt shard](bugs/resumed-copy-kept-filled-sector.md)
- [A resumed gateway failed its running uploads](bugs/resumed-gateway-uploads.md)
- [A retired root key kept its lifecycle rules, and worked on a removed server](bugs/retired-root-key-leftovers.md)
- [A retired root key worked until the second rolling restart](bugs/old-root-key-after-retire.md)
- [A retired server granted writes beyond a new quota](bugs/quota-retired-servers.md)
- [A retried completion applied twice](bugs/completion-receipts.md)
- [A rollback disabled an access key](bugs/bug-rollback-policy.md)
- [A rotation at format version 2 kept the data keys](bugs/rotation-kept-data-key.md)
- [A running upload repaired nothing while two servers were down](bugs/upload-repair-beside-stopped-servers.md)
- [A saturated gateway refused concurrent uploads as late](bugs/start-time-of-a-write.md)
- [A second access key made the first key's writes fail](bugs/bug-write-limit.md)
- [A second pause of a gateway failed its running uploads](bugs/second-pause-failed-uploads.md)
- [A self-copy that changes the checksum of a hot key starved](bugs/hot-key-checksum-change.md)
- [A self-copy with a date condition starved on a hot key](bugs/date-condition-starved-self-copy.md)
- [A server that had missed a new quota enforced none during an outage](bugs/server-missed-new-quota.md)
- [A server that started during an outage enforced no quota](bugs/quota-after-restart.md)
- [A server took its own name for a bucket](bugs/bug-server-host-as-bucket.md)
- [A set retired under running uploads](bugs/retirement-aborts-uploads.md)
- [A shard that was stored again made the next power loss cost the purge epoch](bugs/stored-again-after-removal.md)
- [A short pause of a gateway failed its slow small uploads](bugs/pause-failed-small-upload.md)
- [A small upload that paused across a move was refused as late](bugs/small-upload-across-a-move.md)
- [A store kept using its path after another disk was mounted there](bugs/mount-identity.md)
- [A write gets 503 instead of 507 just as the disks fill](bugs/full-disk-status-code.md)
- [A write that got 499 applied](bugs/bug-status-499.md)
- [AES256 was reported for plaintext](bugs/aes256-for-plaintext.md)
- [After the loss of flash, a repaired shard pointed to a hole](bugs/flash-loss-restored-freed-shard.md)
- [An addition could not be canceled after its servers had stopped](bugs/addition-could-not-be-canceled.md)
- [An assumed freeze backdated an upload](bugs/assumed-freeze-backdated-upload.md)
- [An upload's creation time made a late completion newer](bugs/creation-time-made-completion-newer.md)
- [Two late writes passed on times that proved nothing](bugs/late-writes-beside-unknown-times.md)
- [A late write was compared with the clocks of another group](bugs/late-write-across-groups.md)
- [A slow CreateBucket with object lock was too late for itself](bugs/creation-with-lock-was-late-for-itself.md)
- [The simulation's checker timed out on a correct history](bugs/checker-search-of-long-writes.md)
- [A seed had two traces on a loaded machine](bugs/simulation-start-in-real-time.md)
- [Other results of the simulation depended on the machine's load](bugs/simulation-limits-in-real-time.md)
- [An assumed freeze was taken for a wrong clock of the client](bugs/freeze-taken-for-clock-lead.md)
- [An idle disk did not notice that its drive was gone](bugs/idle-removed-drive.md)
- [An interrupted automatic format was never resumed](bugs/interrupted-format.md)
- [An interrupted backup left a deleted key that MinIO does not list](bugs/interrupted-backup-kept-unlisted-key.md)
- [An interrupted backup left a deleted object in the backup for good](bugs/interrupted-backup-kept-renamed-object.md)
- [An interrupted backup started again](bugs/interrupted-backup.md)
- [An interrupted completion became undecidable, and delayed moves](bugs/undecidable-completion.md)
- [An interrupted finalization failed running uploads](bugs/interrupted-finalization.md)
- [An object that is deleted in a running move kept counting](bugs/quota-during-move.md)
- [An unfinished copy prevented a rebuild](bugs/unfinished-copy-prevented-rebuild.md)
- [An unreadable object blocks a retirement](bugs/unreadable-object-blocks-retirement.md)
- [Canceling an addition waited for another group](bugs/cancellation-waited-for-other-group.md)
- [Commands chose a removed server in an outage, and failed](bugs/removed-server-selected-in-outage.md)
- [Commands edited an outdated `cluster.yaml` and said to distribute it](bugs/outdated-config-edit.md)
- [Commands gave up on a server after 300 ms](bugs/status-brief-pause.md)
- [Concurrent `disk copy` commands deadlocked](bugs/concurrent-copies-deadlock.md)
- [Concurrent listings exceeded the memory limit](bugs/concurrent-listings-exceeded-memory.md)
- [Corrupt shards consumed the reserve of a full disk](bugs/corrupt-shards-on-full-disk.md)
- [Declared and emptied disks together returned a set to service with stale data](bugs/declared-lost-beyond-parity.md)
- [Delayed reports of full disks refused writes](bugs/delayed-report-of-full-disk.md)
- [Downloads retained a transcoded original](bugs/downloads-retain-transcoded-original.md)
- [During a move, a partly disconnected server delayed requests by 5 s](bugs/importer-without-source.md)
- [Failed logins had no limit](bugs/bug-unlimited-logins.md)
- [Failed rewrites accumulated in a set without a write quorum](bugs/failed-rewrites-accumulate.md)
- [Finalizing an upgrade failed the uploads with AES256](bugs/finalize-failed-encrypted-uploads.md)
- [Four additions did not wait for format version 4](bugs/ungated-format-additions.md)
- [Four open bugs from the last checks](bugs/open-late-finds.md)
- [Full flash was reported as full disks](bugs/full-flash-reported-as-full-disks.md)
- [Garbage collection cut the download of a paused gateway](bugs/download-without-pin.md)
- [Garbage collection made uploads of new keys late](bugs/rewrite-counts-as-deletion.md)
- [HAProxy discarded the request after a refused upload](bugs/proxy-request-after-refused-upload.md)
- [HAProxy ended a download that paused near its end](bugs/proxy-closed-paused-download.md)
- [HAProxy held the requests of a server that stalled after a 503](bugs/proxy-held-requests-after-503.md)
- [HAProxy held the requests of an unreachable server](bugs/proxy-held-requests-of-unreachable-server.md)
- [Hung flash blocked its own replacement](bugs/hung-flash-blocked-replacement.md)
- [Idle disks stayed listed as slow](bugs/idle-disks-listed-as-slow.md)
- [Late writes applied although the server had the evidence](bugs/late-writes-with-evidence.md)
- [ListParts omitted parts](bugs/list-parts-during-abort.md)
- [Listings and audit lines altered keys](bugs/bug-altered-keys.md)
- [Log garbage reached five times its limit](bugs/log-garbage-limit.md)
- [Long transfers kept more than their key's share of the buffers](bugs/bug-long-transfers.md)
- [Malformed requests destroyed data](bugs/bug-malformed-requests.md)
- [Moves and transcoding filled disks](bugs/moves-and-transcoding-fill-disks.md)
- [Moves and transcoding waited for a rebuild that did not exist](bugs/moves-wait-for-absent-rebuild.md)
- [No test used the previous release](bugs/tests-of-the-previous-release.md)
- [Omissions of the audit log](bugs/bug-audit-omissions.md)
- [One cut link doubled a quota](bugs/quota-cut-link.md)
- [One flipped bit made an idle disk rewrite its log indefinitely](bugs/endless-log-compaction.md)
- [One key's listings delay another key's requests](bugs/listings-delay-other-key.md)
- [One metadata name in MinIO stopped a migration](bugs/metadata-name-stopped-migration.md)
- [One read error failed `disk copy`](bugs/read-error-failed-copy.md)
- [Only the leaf certificate was checked](bugs/bug-certificate-chain.md)
- [Permissions that outlasted their key](bugs/bug-revoked-keys.md)
- [Pragma was stored as Cache-Control](bugs/bug-pragma-stored.md)
- [Requests crossed the deletion of their bucket](bugs/requests-across-bucket-deletion.md)
- [Requests that the drain timeout aborted had no audit line](bugs/drain-timeout-lost-audit-lines.md)
- [Requests waited too long for a set without quorum](bugs/waits-without-quorum.md)
- [Restarts and a timeout dropped the shards of slow uploads](bugs/restart-drops-open-shards.md)
- [Restarts cut the download of a paused gateway](bugs/restarts-drop-retained-pins.md)
- [Retries never took over an often interrupted completion](bugs/takeover-timeout-per-request.md)
- [Revoked keys filled the key table](bugs/bug-revoked-ids.md)
- [SIGTERM did not end a server with a full filesystem](bugs/shutdown-on-full-filesystem.md)
- [Several clients with the same wrong clock refused each other's retries](bugs/clients-with-one-wrong-clock.md)
- [Slow clients held shared capacity](bugs/bug-slow-clients.md)
- [Slow uploads of new keys were refused as late](bugs/slow-upload-of-new-key.md)
- [Small writes took the space of a running upload](bugs/quota-share-ignored-uploads.md)
- [Stalls of a slow set made a second key fail the first key's writes](bugs/bug-write-limit-stalls.md)
- [Successive disk replacements failed a running upload](bugs/replacements-failed-running-upload.md)
- [Sustained writes of one access key failed another's GETs](bugs/bug-sustained-writes.md)
- [Tag changes and self-copies of a hot key starved](bugs/hot-key-metadata-changes.md)
- [The ETA of a returning disk was wrong](bugs/catch-up-eta-errors.md)
- [The backup omitted, deleted or mixed objects and exited with 0](bugs/backup-lost-objects.md)
- [The body cache returned another set's record](bugs/body-cache-mixes-sets.md)
- [The builds of the mutations filled the disk in CI](bugs/mutation-builds-filled-disk.md)
- [The checkers accepted wrong histories](bugs/checker-exemptions.md)
- [The installation failed in root's home directory](bugs/default-config-in-private-directory.md)
- [The inventory of MinIO altered the key `u/__XLDIR__`](bugs/inventory-altered-key.md)
- [The manual contradicted itself, and the packages lacked the changelog](bugs/manual-contradictions.md)
- [The migration omitted keys that MinIO does not list](bugs/migration-omitted-unlisted-keys.md)
- [The migration printed "All objects are equal." after losing objects](bugs/migration-lost-objects.md)
- [The segments on flash took the ballast of a full disk](bugs/flash-backlog-took-ballast.md)
- [The set of an absent disk was guessed from its path](bugs/set-guessed-from-path.md)
- [The shipped HAProxy cuts downloads after a pause of 1.5 s](bugs/proxy-cuts-paused-downloads.md)
- [The sweep did not repair an inline shard that the page cache held intact](bugs/sweep-trusted-page-cache.md)
- [The upgrade did not restart a set that a destroyed sector had stopped](bugs/upgrade-leaves-set-stopped.md)
- [The uploads of a deleted bucket used its quota](bugs/quota-deleted-bucket.md)
- [The wait behind wrong secrets counted as a clock error](bugs/login-wait-counted-as-clock-error.md)
- [The way back to MinIO accepted an empty or stale inventory](bugs/stale-inventory-of-minio.md)
- [The way back to MinIO kept a deleted object](bugs/return-to-minio-kept-unlisted-key.md)
- [The write limit failed keys that did not cause the load](bugs/write-limit-fails-small-keys.md)
- [Tolerated faults failed slow uploads](bugs/extent-attempts-of-slow-uploads.md)
- [Two clients with wrong clocks displaced each other's refusals](bugs/skewed-clients-displaced-each-other.md)
- [Two guarantees did not hold behind HAProxy](bugs/proxy-and-abandoned-writes.md)
- [Two open bugs beside HAProxy and MinIO](bugs/open-proxy-and-minio-bugs.md)
- [Two requests waited for one paused server](bugs/waits-for-a-paused-server.md)
- [Two ways to delete against a policy](bugs/bug-ineffective-permissions.md)
- [Uploads deadlocked on stripe memory](bugs/upload-memory-deadlock.md)
- [Usage was read from a disk that had missed writes](bugs/usage-from-lagging-disk.md)
- [Valid signatures were refused for a tab, and failed HEADs counted as traffic](bugs/blanks-in-signed-headers.md)
- [Writes and headers that the shipped HAProxy lost](bugs/bug-proxy-headers.md)
- [Writes that were delayed outside the server](bugs/late-writes-without-evidence.md)
- [`can-stop` approved a server about which it knew nothing](bugs/can-stop-without-status.md)
- [`can-stop` ignored a cut link between two other servers](bugs/can-stop-cut-link.md)
- [`disk copy` discarded a disk that opened late](bugs/copy-discarded-late-disk.md)
- [`disk replace` failed just after an added server's start](bugs/replace-before-layout.md)
- [`locate` skipped a server that had stuttered](bugs/locate-skipped-stuttering-server.md)
- [`secret retire` and `upgrade finalize` trusted the answering server](bugs/secret-commands-trusted-one-server.md)
- [`status` omitted a cut link between two other servers](bugs/status-cut-link.md)
- [partNumber returned another part](bugs/bug-part-number.md)
- [s3fs left objects after a successful rm](bugs/bug-bulk-deletion-errors.md)
- [A PUT got 507 after the status had shown free space](bugs/full-report-outlasted-status.md)
- [A client with a wrong clock was refused three times in the simulation](bugs/slow-refusal-of-skewed-client.md)
- [The simulation damaged the identity file through a hard link](bugs/bit-rot-through-identity-link.md)
- [A refused change of object lock had applied](bugs/refused-lock-change-applied.md)
- [A sweep left the entries of a recent head](bugs/sweep-left-recent-entries.md)
- [Moves of many versions kept the status at healing in the simulation](bugs/moves-of-rows-keep-status-at-healing.md)
