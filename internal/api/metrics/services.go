package metrics

import (
	"skerry/internal/api/admission"
	"skerry/internal/cluster/transport"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/extent/fetch"
	extentrepair "skerry/internal/extent/repair"
	extentserver "skerry/internal/extent/server"
	"skerry/internal/kv"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/bodycache"
)

func collectAdmission(e emitter, controller *admission.Controller) {
	stats := controller.Stats()
	e.emitGauge("skerry_s3_active_requests", float64(stats.ActiveRequests), "Slots held by executing small requests and deletions.")
	e.emitGauge("skerry_s3_request_slots", float64(controller.GetSlotLimit()), "Current limit of slots; below `s3.max_requests` while processors are short.")
	e.emitGauge("skerry_s3_queued_requests", float64(stats.QueuedRequests), "Requests that wait for admission.")
	e.emitGauge("skerry_s3_buffered_bytes", float64(stats.BufferedBytes), "Memory reserved by bulk transfers.")
}

func collectRecords(e emitter, stats kv.Stats) {
	e.emitGauge("skerry_lock_held", float64(stats.HeldLockCount), "Key locks that this server holds, idle ones included.")
	e.emitSummary("skerry_lock_wait_seconds", stats.AcquisitionCount, stats.LockWaitTime, "Time to acquire a key lock from a quorum.")
	e.emitCounter("skerry_lock_revocations_total", stats.RevocationCount, "Locks released for another server.")
	e.emitCounter("skerry_record_commits_total", stats.CommitCount, "Quorum commits.")
	e.emitCounter("skerry_record_writes_total", stats.CommittedWriteCount, "Committed writes; concurrent writes of a key share a commit.")
	e.emitCounter("skerry_record_speculative_writes_total", stats.SpeculativeWriteCount, "Writes that a partition lock spared their lock round.")
	e.emitCounter("skerry_record_recoveries_total", stats.RecoveryCount, "Lock acquisitions that found an unfinished write.")
	e.emitCounter("skerry_record_failovers_total", stats.FailoverCount, "Requests sent again after a lock holder failed.")
}

func collectBodyCache(e emitter, stats bodycache.Stats) {
	e.emitGauge("skerry_body_cache_bytes", float64(stats.StoredBytes), "Size of the cache of small bodies on flash.")
	e.emitCounter("skerry_body_cache_hits_total", stats.HitCount, "Bodies that came from flash.")
	e.emitCounter("skerry_body_cache_misses_total", stats.MissCount, "Bodies that were neither in memory nor on flash.")
	e.emitCounter("skerry_body_cache_read_errors_total", stats.ReadErrorCount, "Misses whose entry was damaged or unreadable.")
	e.emitCounter("skerry_body_cache_written_bytes_total", stats.WrittenBytes, "Bytes that the cache has written to flash.")
}

func collectLeases(e emitter, stats lock.Stats) {
	e.emitCounter("skerry_lock_lease_expiries_total", stats.ExpiryCount, "Leases that this server expired because their holder did not refresh them.")
	e.emitCounter("skerry_lock_lease_losses_total", stats.LossCount, "Leases that this server lost through expiry or a peer's restart.")
}

func collectExtents(e emitter, stats extentclient.Stats, fetched fetch.Stats, served extentserver.Stats, repaired extentrepair.Stats) {
	e.emitCounter("skerry_extent_written_bytes_total", stats.WrittenBytes, "Bytes of large objects stored through this server, without parity.")
	e.emitCounter("skerry_extent_read_bytes_total", stats.ReadBytes, "Bytes of large objects read through this server.")
	e.emitCounter("skerry_extent_reencodings_total", stats.ReencodedCount, "Extents encoded again because a disk failed during the upload.")
	e.emitCounter("skerry_extent_repaired_shards_total", repaired.RepairedShardCount, "Shards of large objects rebuilt on local disks.")
	e.emitCounter("skerry_extent_repaired_bytes_total", repaired.RepairedBytes, "Size of the rebuilt shards of large objects.")
	e.emitGauge("skerry_extent_cache_used_bytes", float64(served.Cache.UsedBytes), "Memory of the cached blocks of large objects.")
	e.emitCounter("skerry_extent_cache_hit_bytes_total", served.Cache.HitBytes, "Shard bytes for clients that came from memory.")
	e.emitCounter("skerry_extent_cache_miss_bytes_total", served.Cache.MissBytes, "Shard bytes for clients that came from local disks.")
	e.emitGauge("skerry_extent_open_writers", float64(served.OpenWriterCount), "Uncommitted shards on local disks.")
	e.emitCounter("skerry_extent_hedged_reads_total", fetched.HedgedReadCount, "Shard reads that were late enough to ask other disks.")
	e.emitCounter("skerry_extent_degraded_reads_total", fetched.DegradedReadCount, "Shard ranges decoded from parity.")
	e.emitCounter("skerry_extent_damaged_shards_total", served.DamagedShardCount, "Reads that found a local shard of a large object missing or corrupt.")
}

func collectPeer(e emitter, stats transport.PeerStats) {
	e.emitBoolean("skerry_peer_responsive", stats.Responsive, "1 if the peer is connected and answers in time.")
	e.emitGauge("skerry_peer_health", float64(stats.Health), "0 healthy, 1 busy, 2 stalled, 3 stuttering, 4 slow, 5 silent, 6 disconnected.")
	e.emitCounter("skerry_peer_unresponsive_total", stats.UnresponsiveCount, "Times that the peer stopped being responsive.")
	e.emitGauge("skerry_peer_holder_share_ratio", stats.HolderShare, "Fraction of its keys that the peer gets; below 1 after an outage or overload.")
	e.emitGauge("skerry_peer_round_trip_seconds", stats.RoundTrip.Seconds(), "Moving average of the round trip of a ping.")
	e.emitCounter("skerry_peer_connections_total", stats.ConnectCount, "Connections established.")
	for class := range transport.Class(transport.ClassCount) {
		e := e.withLabel("class", class.String())
		e.emitGauge("skerry_peer_queue_delay_seconds", stats.QueueDelay[class].Seconds(), "Moving average of a message's time in the send queue.")
		e.emitGauge("skerry_peer_queued_bytes", float64(stats.QueuedBytes[class]), "Bytes in the send queue.")
		e.emitCounter("skerry_peer_sent_bytes_total", stats.SentBytes[class], "Bytes sent.")
	}
}
