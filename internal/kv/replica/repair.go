package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/disk"
)

const (
	// fetchBatchBytes is what one source reads for one batch: about one seek's worth of transfer.
	fetchBatchBytes  = 1 << 20
	fetchConcurrency = 4
	verifyBatchSize  = 64
)

// coversVersion reports whether records hold a newer committed version, or version
// itself with its shard and all of flags.
func coversVersion(records []disk.Record, version disk.Version, flags disk.Flags) bool {
	return slices.ContainsFunc(records, func(r disk.Record) bool {
		order := r.Version.Compare(version)
		return order > 0 && r.Flags&disk.Marked != 0 || order == 0 && r.Flags&(flags|disk.NoShard) == flags
	})
}

// Repair verifies this server's copies of keys, and repairs them from their peers.
func (s *Service) Repair(ctx context.Context, set int, keys []string) error {
	r, err := s.findVotingReplica(set)
	if err != nil {
		return err
	}
	return r.repairKeys(ctx, keys, true)
}

// repairKeys brings the local copies of keys up to date. It takes no lock:
// versions are immutable, and the disk ignores one below a committed version.
func (r *replica) repairKeys(ctx context.Context, keys []string, verifyShards bool) error {
	for page := range slices.Chunk(keys, comparePageSize) {
		request := ReadRequest{page, DetailVersions}.Append(nil)
		replies, found, err := r.gatherSources(ctx, MethodRead, func(int) []byte { return request })
		if err != nil {
			return err
		}
		scanned := make([]*ScannedKey, len(page))
		for index, key := range page {
			scanned[index] = &ScannedKey{Key: key}
		}
		for position := range (found.present & r.getPeers()).Positions() {
			if err := mergeReadReply(scanned, position, replies.Bodies[position]); err != nil {
				return err
			}
		}
		if err := r.repairScanned(ctx, scanned, found, verifyShards); err != nil {
			return err
		}
	}
	return nil
}

func mergeReadReply(keys []*ScannedKey, position int, body []byte) error {
	d := wire.NewDecoder(body)
	readSourceState(d)
	for _, key := range keys {
		key.Read(position, d)
	}
	return d.Err()
}

// repairJob is the work for one key.
type repairJob struct {
	*ScannedKey
	missing Candidates // versions that the local disk should hold and lacks, newest first
	outcome retry
}

// repairScanned copies, for each key, the newest marked version and the unmarked ones above it.
func (r *replica) repairScanned(ctx context.Context, keys []*ScannedKey, found sources, verifyShards bool) error {
	jobs, err := r.planRepairs(keys, verifyShards)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(fetchConcurrency)
	var batch []*repairJob
	batchBytes := 0
	for index, job := range jobs {
		for _, version := range job.missing {
			batchBytes += int(version.ShardSize)
		}
		if len(job.missing) > 0 {
			batch = append(batch, job)
		}
		if full := batch; batchBytes >= fetchBatchBytes || index == len(jobs)-1 && len(full) > 0 {
			group.Go(func() error { return r.copyBatch(ctx, full, &found) })
			batch, batchBytes = nil, 0
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, job := range jobs {
		r.recordOutcome(ctx, job.Key, job.outcome, verifyShards)
		if job.outcome.mayBeCommitted && !r.isVoting.Load() {
			err = fmt.Errorf("key=%q version=%v may be committed, but too few disks have its shards", job.Key, job.outcome.version)
		}
	}
	return err
}

func (r *replica) planRepairs(keys []*ScannedKey, verifyShards bool) (jobs []*repairJob, err error) {
	for batch := range slices.Chunk(keys, verifyBatchSize) {
		local, err := r.readLocalRecords(batch, verifyShards)
		if err != nil {
			return nil, err
		}
		for index, key := range batch {
			job := &repairJob{ScannedKey: key}
			for _, record := range local[index] {
				job.add(r.set.Position, record)
			}
			for _, version := range job.Candidates {
				if !coversVersion(local[index], version.Version, 0) {
					job.missing = append(job.missing, version)
				} else if !coversVersion(local[index], version.Version, version.Flags&disk.Marked) {
					if err := r.store.Mark(key.Key, version.Version); err != nil {
						return nil, err
					}
				}
				if version.IsMarked() {
					break
				}
			}
			jobs = append(jobs, job)
		}
	}
	return jobs, nil
}

// readLocalRecords returns each key's records. With verifyShards, those with an unreadable shard have NoShard set.
func (r *replica) readLocalRecords(keys []*ScannedKey, verifyShards bool) (records [][]disk.Record, err error) {
	names, records := make([]string, len(keys)), make([][]disk.Record, len(keys))
	for index, key := range keys {
		names[index] = key.Key
		if records[index], err = r.store.Get(key.Key); err != nil {
			return nil, err
		}
	}
	if !verifyShards {
		return records, nil
	}
	shards := r.readShards(context.Background(), names, records, disk.Heal, func(string) {})
	for keyIndex := range records {
		records[keyIndex] = slices.Clone(records[keyIndex])
		for index, record := range records[keyIndex] {
			if len(shards[0]) != int(record.ShardSize) {
				records[keyIndex][index].Flags |= disk.NoShard
			}
			buffer.Put(shards[0])
			shards = shards[1:]
		}
	}
	return records, nil
}

func (r *replica) copyBatch(ctx context.Context, jobs []*repairJob, found *sources) error {
	if err := r.fetchShards(ctx, jobs); err != nil {
		return err
	}
	for _, job := range jobs {
		for _, version := range slices.Backward(job.missing) {
			if err := r.installVersion(ctx, job, version, found); err != nil {
				return err
			}
		}
		job.ReleaseShards()
	}
	return r.store.Sync(ctx)
}

// fetchShards reads just enough shards for the missing versions, and replaces those
// that fail. Successive batches start at different peers, which spreads the reads.
func (r *replica) fetchShards(ctx context.Context, jobs []*repairJob) error {
	firstPeer := int(r.counters.batchCount.Add(1) * uint64(r.set.InlineDataShards()+1) % uint64(r.set.DiskCount))
	asked, usable := make([]quorum.Mask, len(jobs)), r.getPeers()
	for {
		var keysByPeer [quorum.MaxDiskCount][]*ScannedKey
		var targets quorum.Mask
		for index, job := range jobs {
			selected := job.selectSources(usable&^asked[index], firstPeer)
			asked[index], targets = asked[index]|selected, targets|selected
			for position := range selected.Positions() {
				keysByPeer[position] = append(keysByPeer[position], job.ScannedKey)
			}
		}
		if targets == 0 {
			return nil
		}
		replies, err := r.set.Gather(ctx, quorum.GatherPlan{
			Class: transport.Heal, Method: MethodRead, Targets: targets,
			BuildRequest: func(position int) []byte {
				request := ReadRequest{Detail: DetailShards}
				for _, key := range keysByPeer[position] {
					request.Keys = append(request.Keys, key.Key)
				}
				return request.Append(nil)
			},
			IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted == targets },
		})
		if err != nil && !errors.Is(err, quorum.ErrNoQuorum) {
			return err
		}
		usable &^= targets &^ replies.Accepted
		for position := range replies.Accepted.Positions() {
			if err := mergeReadReply(keysByPeer[position], position, replies.Bodies[position]); err != nil {
				return err
			}
		}
		replies.Release()
	}
}

// selectSources returns the peers among usable that complete the shards of the missing versions.
func (job *repairJob) selectSources(usable quorum.Mask, firstPeer int) (selected quorum.Mask) {
	for _, version := range job.missing {
		holders, neededCount := version.ShardHolders&usable, int(version.DataShards)-version.ShardCount
		if version.HasData() || holders.Count() < neededCount {
			continue
		}
		for position := firstPeer; (selected & holders).Count() < neededCount; position++ {
			selected |= holders & quorum.MaskOf(position%quorum.MaxDiskCount)
		}
	}
	return selected
}

// installVersion stores this disk's shard of version. If the version cannot be
// decoded, a committed one is stored without a shard, so that the disk never
// reports it absent, and an uncommitted one is left out. Both are retried.
func (r *replica) installVersion(ctx context.Context, job *repairJob, version *Candidate, found *sources) (err error) {
	write := WriteRequest{Key: job.Key, PurgeEpoch: found.purgeEpoch, Record: version.Record}
	if !r.isVoting.Load() && !r.isBlank.Load() {
		write.Record.Flags |= disk.Essential // without votes, no DELETE could free space
	}
	var shard []byte
	if !version.HasData() {
		// Peers drop a version as soon as a newer one is committed.
		if records, err := r.store.Get(job.Key); err != nil || !version.Holders.Has(r.set.Position) && coversVersion(records, version.Version, 0) {
			return err
		}
		if job.outcome.version = version.Version; !version.IsMarked() {
			job.outcome.isUnmarked = true
			job.outcome.mayBeCommitted = job.outcome.mayBeCommitted || found.countPossibleAcks(^version.Holders) >= r.set.WriteQuorum()
			return nil
		}
		write.Record.Flags |= disk.NoShard
	} else if version.ShardSize > 0 {
		shard, err = r.service.codec.Reconstruct(version.Shards[:r.set.DiskCount], int(version.DataShards), r.set.Position)
		if err != nil {
			return fmt.Errorf("reconstruct key=%q version=%v: %w", job.Key, version.Version, err)
		}
		defer buffer.Put(shard)
	}
	err = r.changeCopy(ctx, r.table.Load(), job.Key, version.Version, func() error {
		return r.storeRecord(&write, shard, version.Holders, nil)
	})
	if err == nil && version.HasData() {
		r.counters.repairedCount.Add(1)
		r.counters.repairedBytes.Add(uint64(len(shard)))
	}
	return err
}

// changeCopy runs change under the key's shard of table, and waits while the disk's queue is full.
func (r *replica) changeCopy(ctx context.Context, table *lock.Table, key string, version disk.Version, change func() error) error {
	for ctx.Err() == nil {
		if err := table.AcceptCopy(key, version, change); !errors.Is(err, disk.ErrBusy) {
			return err
		}
		clock.Sleep(ctx, retryInterval/10)
	}
	return ctx.Err()
}
