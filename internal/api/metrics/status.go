package metrics

import (
	"strconv"

	"skerry/internal/maintenance/health"
	"skerry/internal/storage/media"
)

func collectCluster(e emitter, status *health.Overview) {
	for _, state := range health.ListStates() {
		e.withLabel("state", string(state)).emitBoolean("skerry_cluster_state", status.State == state, "1 for the state that `skerry status` shows.")
	}
	serverCounts := map[health.ServerState]int{health.ServerOnline: 0, health.ServerDraining: 0, health.ServerUnreachable: 0}
	for _, state := range status.ServerStates {
		serverCounts[state]++
	}
	for state, count := range serverCounts {
		e.withLabel("state", string(state)).emitGauge("skerry_cluster_servers", float64(count), "Servers that are online, draining or unreachable.")
	}
	for kind, count := range status.ProblemCounts {
		e.withLabel("kind", string(kind)).emitGauge("skerry_cluster_problems", float64(count), "Problems that `skerry status` lists.")
	}
	e.emitGauge("skerry_cluster_critical_racks", float64(status.CriticalRackCount), "Racks whose loss would now make requests fail.")
	e.emitGauge("skerry_cluster_stored_bytes", float64(status.Space.StoredBytes), "Size of all objects, versions and parts.")
	e.emitGauge("skerry_cluster_raw_bytes_per_stored_byte", status.Space.RawBytesPerByte, "Used space of the disks, dead bytes included, over the stored bytes.")
	for _, set := range status.Sets {
		e := e.withLabel("set", strconv.Itoa(set.Index))
		e.emitBoolean("skerry_set_has_quorum", set.Outage != health.NoQuorum, "1 if a write quorum of the set's disks votes.")
		e.emitBoolean("skerry_set_available", set.State != health.Unavailable, "1 if the set has the quorum, shards and space to serve every request.")
		e.emitGauge("skerry_set_voting_disks", float64(set.VotingCount), "Disks that count toward quorums.")
		e.emitGauge("skerry_set_failure_tolerance", float64(set.FailureTolerance), "Further disks that can fail without a request failing.")
	}
}

func collectServer(e emitter, server *health.ServerStatus) {
	e.withLabel("server", server.Name).withLabel("version", server.Version).emitGauge("skerry_server_info", 1, "Always 1.")
	e.emitGauge("skerry_heal_duty_cycle", server.Throttle.DutyCycle, "Share of time that the throttle grants to background work.")
	for index := range server.Disks {
		disk := &server.Disks[index]
		e := e.withLabel("disk", disk.Path).withLabel("set", strconv.Itoa(disk.Set))
		e.emitBoolean("skerry_disk_in_service", disk.State.IsInService(), "1 if the disk is open.")
		e.emitCounter("skerry_disk_errors_total", disk.FailureCount, "Errors that took the disk out of service.")
		if disk.State.IsInService() {
			collectDisk(e, disk)
			collectHealing(e, disk)
		}
	}
}

func collectDisk(e emitter, disk *health.DiskStatus) {
	e.emitBoolean("skerry_disk_healing", disk.State == health.DiskHealing, "1 if the disk lacks records or shards.")
	e.emitBoolean("skerry_disk_rotating", disk.Media == media.HDD, "1 if the disk's medium is hdd, and 0 if it is ssd.")
	e.emitBoolean("skerry_disk_slow", disk.Slow, "1 if the disk is much slower than the others in its set.")
	e.emitBoolean("skerry_disk_full", disk.Full, "1 if the disk refuses new data.")
	e.emitBoolean("skerry_disk_almost_full", disk.AlmostFull, "1 if less than 10% of the disk is free.")
	e.emitBoolean("skerry_sweep_overdue", disk.SweepOverdue, "1 if no sweep of the disk has completed for 1.5 times `heal.sweep_cycle`.")
	e.emitGauge("skerry_disk_capacity_bytes", float64(disk.CapacityBytes), "Size of the filesystem.")
	e.emitGauge("skerry_disk_free_bytes", float64(disk.FreeBytes), "Space available for new data.")
	e.emitGauge("skerry_disk_index_bytes", float64(disk.IndexBytes), "Size of the index.")
	e.emitGauge("skerry_disk_index_evicted_bytes", float64(disk.IndexEvictedBytes),
		"Part of a hard disk's index that its last check had to read into memory again.")
	e.emitGauge("skerry_disk_index_memory_bytes", float64(disk.IndexMemoryBytes),
		"Page cache that the index may fill, or 0 if it is not on a hard disk.")
	e.emitGauge("skerry_disk_used_bytes", float64(disk.UsedBytes), "Space used by the log, index and extents.")
	e.emitGauge("skerry_disk_dead_log_bytes", float64(disk.DeadLogBytes), "Shards of deleted or overwritten data that the log still holds.")
	e.emitGauge("skerry_disk_records", float64(disk.RecordCount), "Estimated number of records.")
	e.emitCounter("skerry_disk_reads_total", disk.Reads, "Read operations.")
	e.emitCounter("skerry_disk_read_bytes_total", disk.ReadBytes, "Bytes read.")
	e.emitCounter("skerry_disk_writes_total", disk.Writes, "Write operations.")
	e.emitCounter("skerry_disk_written_bytes_total", disk.WrittenBytes, "Bytes written.")
	e.emitCounter("skerry_disk_fsyncs_total", disk.Fsyncs, "Calls of fsync.")
	e.emitGauge("skerry_disk_read_latency_seconds", disk.ReadLatency.Seconds(), "Moving average of the duration of a read.")
	e.emitGauge("skerry_disk_fsync_latency_seconds", disk.FsyncLatency.Seconds(), "Moving average of the duration of an fsync.")
	e.emitCounter("skerry_disk_corrupt_shards_total", disk.CorruptCount, "Shard reads that failed or had a wrong checksum.")
}

func collectHealing(e emitter, disk *health.DiskStatus) {
	healing := &disk.Heal
	e.emitGauge("skerry_heal_backlog_objects", float64(healing.RemainingObjects), "Estimated objects left to repair; 0 while unknown.")
	e.emitGauge("skerry_heal_backlog_bytes", float64(healing.RemainingBytes), "Estimated bytes left to repair; 0 while unknown.")
	e.emitGauge("skerry_heal_eta_seconds", healing.ETA.Seconds(), "Estimated time left; 0 if idle or unknown.")
	e.emitCounter("skerry_heal_repaired_objects_total", healing.RepairedObjects, "Objects repaired.")
	e.emitCounter("skerry_heal_repaired_bytes_total", healing.RepairedBytes, "Bytes repaired.")
	e.emitGauge("skerry_heal_unrepairable_objects", float64(healing.UnrepairableCount), "Objects whose last repair failed.")

	e.emitGauge("skerry_sweep_progress_ratio", healing.Sweep.Progress, "Completed fraction of the current checksum sweep.")
	e.emitCounter("skerry_sweep_verified_bytes_total", healing.Sweep.VerifiedBytes, "Bytes verified.")
	e.emitCounter("skerry_sweep_damaged_shards_total", healing.Sweep.DamagedShards, "Missing or corrupt shards that the sweep found.")

	e.emitGauge("skerry_gc_pending_extents", float64(healing.Space.PendingExtents), "Extents that await a reference check or the end of their grace period.")
	e.emitGauge("skerry_gc_dead_age_seconds", healing.Space.DeadAge.Seconds(), "Age of the oldest deleted content in the log; normally below `heal.erasure_limit`.")
	e.emitGauge("skerry_pack_packed_bytes", float64(healing.Packs.PackedBytes), "Size of the objects in the packs of which this disk is in charge.")
	e.emitGauge("skerry_pack_dead_bytes", float64(healing.Packs.DeadBytes), "Size of the deleted objects in those packs.")
	e.emitGauge("skerry_pack_pending_bytes", float64(healing.Packs.PendingBytes), "Size of the objects that this disk has yet to pack.")
	e.emitCounter("skerry_gc_removed_extents_total", healing.Space.RemovedExtents, "Unreferenced extents removed.")
	e.emitCounter("skerry_gc_expired_uploads_total", healing.Space.ExpiredUploads, "Idle multipart uploads aborted.")
	e.emitCounter("skerry_gc_purged_tombstones_total", healing.Space.PurgedTombstones, "Tombstones purged.")
}
