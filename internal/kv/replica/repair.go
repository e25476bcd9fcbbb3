package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

const (
	// fetchBatchBytes is what one source reads for one batch: about one seek's worth of transfer.
	fetchBatchBytes  = 1 << 20
	fetchConcurrency = 4
	verifyBatchSize  = 64
	busyRetryDelay   = 10 * time.Millisecond
	// copyConcurrency lets a copy keep its paced rate when a batch takes several hundred milliseconds.
	copyConcurrency = 8
)

var (
	errTooFewShards = errors.New("inline shard is missing or corrupt, and too few other shards are readable")
	errUncommitted  = errors.New("version is on too few disks to be committed")
)

// repairMode says how thorough a repair is.
type repairMode uint8

const (
	// copyMissing trusts the local index about which shards the disk holds.
	copyMissing repairMode = iota
	// verifyAndCopy also reads the local shards, and replaces the unreadable ones.
	verifyAndCopy
	// copyBeforeVoting is copyMissing, but fails if it leaves out a version that may be committed.
	copyBeforeVoting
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
// It adds a failure to the repair queue for each key that it cannot repair.
func (s *Service) Repair(ctx context.Context, set int, keys []string) error {
	r := s.findReplica(set)
	if r == nil || r.table.Load() == nil {
		return fmt.Errorf("local disk has not joined set=%d: %w", set, errcode.NotVoting)
	}
	return r.repairKeys(ctx, keys, verifyAndCopy)
}

// scheduleRepair queues a key for which a read found this disk's copy missing or corrupt.
func (r *replica) scheduleRepair(key string) {
	r.queue.Report(repairqueue.Item{Kind: repairqueue.Record, Key: key})
}

func (r *replica) handleRepair(_ call, body []byte) error {
	d := wire.NewDecoder(body)
	if key := d.Text(); d.Err() == nil {
		r.scheduleRepair(key)
	}
	return d.Err()
}

// pacedCopier copies a backlog at the rate that the pacer admits, in overlapping batches.
type pacedCopier struct {
	replica *replica
	copies  errgroup.Group
}

func (r *replica) newPacedCopier() *pacedCopier {
	c := &pacedCopier{replica: r}
	c.copies.SetLimit(copyConcurrency)
	return c
}

// startCopies returns once the last batch of keys has started. skippedCount is the
// number of keys that the caller examined and found present.
func (c *pacedCopier) startCopies(ctx context.Context, keys []string, skippedCount int) {
	r := c.replica
	pacer := r.service.options.Pacer
	if skippedCount >= ComparisonsPerCopy {
		pacer.AdmitRecords(ctx, r.set.Index, skippedCount/ComparisonsPerCopy)
	}
	for len(keys) > 0 {
		batch := keys[:pacer.AdmitRecords(ctx, r.set.Index, len(keys))]
		keys = keys[len(batch):]
		c.copies.Go(func() error { return r.repairKeys(ctx, batch, copyMissing) })
	}
}

func (c *pacedCopier) wait() error { return c.copies.Wait() }

// repairKeys brings the local copies of keys up to date. It takes no lock:
// versions are immutable, and the disk ignores one below a committed version.
func (r *replica) repairKeys(ctx context.Context, keys []string, mode repairMode) error {
	for page := range slices.Chunk(keys, comparePageSize) {
		request := message.ReadRequest{Keys: page, Detail: message.DetailVersions}.Append(nil)
		replies, found, err := r.gatherSources(ctx, rpc.ReadRecords, func(int) []byte { return request })
		if err != nil {
			return err
		}
		scanned := make([]*message.ScannedKey, len(page))
		for index, key := range page {
			scanned[index] = &message.ScannedKey{Key: key}
		}
		for position := range (found.present & r.getPeers()).Positions() {
			if err := mergeReadReply(scanned, position, replies.Bodies[position]); err != nil {
				return err
			}
		}
		if err := r.repairScanned(ctx, scanned, found, mode); err != nil {
			return err
		}
	}
	return nil
}

func mergeReadReply(keys []*message.ScannedKey, position int, body []byte) error {
	d := wire.NewDecoder(body)
	message.ReadSourceState(d)
	for _, key := range keys {
		key.Read(position, d)
	}
	return d.Err()
}

// repairJob is the work for one key.
type repairJob struct {
	*message.ScannedKey
	missing message.Candidates // versions that the local disk should hold and lacks, newest first
	failure repairqueue.Failure
}

// addMissing plans the copy of a version that the local disk lacks. One that must not be copied is
// queued instead, so that a recovery supersedes it unless its write is still in flight.
func (j *repairJob) addMissing(version *message.Candidate, found *sources) {
	if version.IsMarked() || found.describe().MayBeCommitted(version.Disks) {
		j.missing = append(j.missing, version)
	} else if j.failure.Err == nil {
		j.failure = repairqueue.Failure{Err: errUncommitted, Version: version.Version, IsUnmarked: true}
	}
}

// repairScanned copies, for each key, the newest marked version and the unmarked ones above it that may be committed.
func (r *replica) repairScanned(ctx context.Context, keys []*message.ScannedKey, found sources, mode repairMode) error {
	keys, err := r.omitForeignKeys(keys)
	if err != nil {
		return err
	}
	jobs, err := r.planRepairs(ctx, keys, &found, mode == verifyAndCopy)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(fetchConcurrency)
	for _, batch := range splitJobs(jobs) {
		group.Go(func() error { return r.copyBatch(ctx, batch, &found) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.queueFailures(jobs, mode)
}

// splitJobs returns the jobs with missing versions, in batches of about fetchBatchBytes.
func splitJobs(jobs []*repairJob) (batches [][]*repairJob) {
	batchBytes := fetchBatchBytes
	for _, job := range jobs {
		if len(job.missing) == 0 {
			continue
		}
		if batchBytes >= fetchBatchBytes {
			batches = append(batches, nil)
			batchBytes = 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], job)
		for _, version := range job.missing {
			batchBytes += int(version.ShardSize)
		}
	}
	return batches
}

// queueFailures lets the caller move past the keys that are still unrepaired. A disk must not
// vote while it lacks a version that may be committed, so startVoting repeats the queued keys.
// Only a key that the queue has no room for makes the caller wait.
func (r *replica) queueFailures(jobs []*repairJob, mode repairMode) (err error) {
	for _, job := range jobs {
		if job.failure.Err == nil {
			continue
		}
		isQueued := r.queue.AddFailure(repairqueue.Item{Kind: repairqueue.Record, Key: job.Key}, job.failure)
		preventsVoting := job.failure.MayBeCommitted && !r.isVoting.Load()
		if preventsVoting && (mode == copyBeforeVoting || !isQueued) {
			err = fmt.Errorf("key=%q version=%v may be committed, but too few disks have its shards", job.Key, job.failure.Version)
		}
	}
	return err
}

func (r *replica) planRepairs(ctx context.Context, keys []*message.ScannedKey, found *sources, verifyShards bool) (jobs []*repairJob, err error) {
	for batch := range slices.Chunk(keys, verifyBatchSize) {
		local, err := r.readLocalRecords(ctx, batch, verifyShards)
		if err != nil {
			return nil, err
		}
		for index, key := range batch {
			job := &repairJob{ScannedKey: key}
			for _, record := range local[index] {
				job.Add(r.set.Position, record)
			}
			for _, version := range job.Candidates {
				if !coversVersion(local[index], version.Version, 0) {
					job.addMissing(version, found)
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
func (r *replica) readLocalRecords(ctx context.Context, keys []*message.ScannedKey, verifyShards bool) (records [][]disk.Record, err error) {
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
	shards := r.readShards(ctx, names, records, disk.Heal, func(string) {})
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

// installVersion stores this disk's shard of version. If the version cannot be
// decoded, a committed one is stored without a shard, so that the disk never
// reports it absent, and an uncommitted one is left out. Both are retried.
func (r *replica) installVersion(ctx context.Context, job *repairJob, version *message.Candidate, found *sources) error {
	write := message.WriteRequest{Key: job.Key, PurgeEpoch: found.purgeEpoch, Record: version.Record}
	if !r.isVoting.Load() && !r.isBlank.Load() {
		write.Record.Flags |= disk.Essential // without votes, no DELETE could free space
	}
	storesBody := version.ShardSize > 0 && r.keepsBody(job.Key)
	shard, decodeErr := r.reconstructShard(version, storesBody)
	defer buffer.Put(shard)
	if decodeErr != nil {
		records, err := r.store.Get(job.Key)
		// Peers drop a version as soon as a newer one is committed.
		isObsolete := !version.Disks.Has(r.set.Position) && coversVersion(records, version.Version, 0)
		if err != nil || isObsolete {
			return err
		}
		job.failure.Err = decodeErr
		job.failure.Version = version.Version
		if !version.IsMarked() {
			job.failure.IsUnmarked = true
			job.failure.MayBeCommitted = true
			return nil
		}
		job.failure.IsUnmarked = false
		write.Record.Flags |= disk.NoShard
	} else if storesBody {
		write.Record.Flags |= disk.HasBody
	}
	err := r.changeCopy(ctx, r.table.Load(), job.Key, version.Version, func() error {
		return r.storeRecord(&write, shard, version.Disks, nil)
	})
	if err == nil && decodeErr == nil {
		r.counters.repairedCount.Add(1)
		r.counters.repairedBytes.Add(uint64(len(shard)))
	}
	return err
}

// reconstructShard returns this disk's shard of version, or its body, or nil if it has no data.
func (r *replica) reconstructShard(version *message.Candidate, returnsBody bool) ([]byte, error) {
	if !version.HasData() {
		return nil, errTooFewShards
	}
	if version.ShardSize == 0 {
		return nil, nil
	}
	shards := version.Shards[:r.set.DiskCount]
	dataShards := int(version.DataShards)
	if returnsBody {
		return r.service.codec.Decode(shards, dataShards, dataShards*int(version.ShardSize))
	}
	return r.service.codec.Reconstruct(shards, dataShards, r.set.Position)
}

// changeCopy runs change under the key's shard of table, and waits while the disk's queue is full.
func (r *replica) changeCopy(ctx context.Context, table *lock.Table, key string, version disk.Version, change func() error) error {
	for ctx.Err() == nil {
		if err := table.AcceptCopy(key, version, change); !errors.Is(err, disk.ErrBusy) {
			return err
		}
		clock.Sleep(ctx, busyRetryDelay)
	}
	return ctx.Err()
}
