package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/base/inflight"
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

const (
	// fetchBatchBytes is what one source reads for one batch: about one seek's worth of transfer.
	fetchBatchBytes  = 1 << 20
	fetchConcurrency = 4
	// minFetchWindow is in bytes from all sources. It holds two of the largest inline objects.
	minFetchWindow  = 256 << 10
	verifyBatchSize = 64
)

var (
	errTooFewShards = errors.New("inline shard is missing or corrupt, and too few other shards are readable")
	errUncommitted  = errors.New("revision is on too few disks to be committed")
)

// Copier reads revisions from the peers, and stores those that one incarnation of a disk lacks.
// Repair and Compare require that the disk has joined its set.
type Copier struct {
	localDisk
	queue  *repairqueue.Queue
	codec  *erasure.Codec
	pacer  Pacer
	limits Limits
	// window keeps the shards that a slow link has yet to deliver from exceeding slowSourceTimeout.
	window *inflight.Window

	mutex sync.Mutex // guards recordedBy
	// recordedBy holds the incarnation of each peer that has recorded that of this disk.
	recordedBy [diskset.MaxDiskCount]diskset.Incarnation

	// isUrgent suspends the pacing while the set needs the vote of this disk to serve clients.
	isUrgent    atomic.Bool
	lookupCount atomic.Uint64

	repairedCount, repairedBytes, batchCount atomic.Uint64
}

// NewCopier returns a Copier for the disk of v. It adds the keys that it cannot repair to queue.
func NewCopier(v *voter.Voter, queue *repairqueue.Queue, codec *erasure.Codec, pacer Pacer, limits Limits) *Copier {
	return &Copier{
		localDisk: newLocalDisk(v), queue: queue, codec: codec, pacer: pacer, limits: limits.applyDefaults(),
		window: inflight.NewWindow(minFetchWindow, slowSourceTimeout/2),
	}
}

// repairMode says how thorough a repair is.
type repairMode uint8

const (
	// copyMissing trusts the local index about which shards the disk holds.
	copyMissing repairMode = iota
	// verifyAndCopy also reads the local shards, and replaces the unreadable ones.
	verifyAndCopy
	// copyBeforeVoting is copyMissing, but fails if it leaves out a revision that may be committed.
	copyBeforeVoting
)

// coversRevision reports whether records hold a newer committed revision, or revision
// itself with its shard and all of flags.
func coversRevision(records []revisioned.Record, revision revisioned.Revision, flags revisioned.Flags) bool {
	return slices.ContainsFunc(records, func(r revisioned.Record) bool {
		order := r.Revision.Compare(revision)
		return order > 0 && r.Flags&revisioned.Marked != 0 || order == 0 && r.Flags&(flags|revisioned.NoShard) == flags
	})
}

// Repair verifies the disk's copies of keys, and repairs them from its peers.
// It adds a failure to the repair queue for each key that it cannot repair.
func (c *Copier) Repair(ctx context.Context, keys []string) error {
	return c.repairKeys(ctx, keys, verifyAndCopy)
}

// repairKeys brings the local copies of keys up to date. It takes no lock:
// revisions are immutable, and the disk ignores one below a committed revision.
func (c *Copier) repairKeys(ctx context.Context, keys []string, mode repairMode) error {
	for page := range slices.Chunk(keys, comparePageSize) {
		request := message.ReadRequest{Keys: page, Detail: message.DetailRevisions}.Append(nil)
		replies, found, err := c.gatherSources(ctx, rpc.ReadRecords, func(int) []byte { return request })
		if err != nil {
			return err
		}
		scanned := make([]*message.ScannedKey, len(page))
		for index, key := range page {
			scanned[index] = &message.ScannedKey{Key: key}
		}
		for position := range (found.present & c.peers).Positions() {
			if err := mergeReadReply(scanned, position, replies.Bodies[position]); err != nil {
				return err
			}
		}
		if err := c.repairScanned(ctx, scanned, found, mode); err != nil {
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
	missing message.Candidates // revisions that the local disk should hold and lacks, newest first
	failure repairqueue.Failure
	// omitsRevision is set if the local disk has no record of a revision that may be committed.
	omitsRevision bool
}

// addMissing plans the copy of a revision that the local disk lacks. One that must not be copied is
// queued instead, so that a recovery supersedes it unless its write is still in flight.
func (j *repairJob) addMissing(revision *message.Candidate, found *sources, trustsMark bool) {
	if revision.IsMarked() && trustsMark || found.describe().MayBeCommitted(revision.Disks) {
		j.missing = append(j.missing, revision)
	} else if j.failure.Err == nil {
		j.failure = repairqueue.Failure{Err: errUncommitted, Revision: revision.Revision, IsUnmarked: true}
	}
}

// repairScanned copies, for each key, the newest marked revision and the unmarked ones above it that may be committed.
func (c *Copier) repairScanned(ctx context.Context, keys []*message.ScannedKey, found sources, mode repairMode) error {
	keys, err := c.omitForeignKeys(keys)
	if err != nil {
		return err
	}
	jobs, err := c.planRepairs(ctx, keys, &found, mode == verifyAndCopy)
	if err != nil {
		return err
	}
	install := func(batch []*repairJob) error { return c.installBatch(ctx, batch, &found, mode) }
	if err := c.fetchInBatches(ctx, jobs, fetchBatchBytes, install); err != nil {
		return err
	}
	return c.queueFailures(jobs, mode)
}

// fetchInBatches reads the shards of the missing revisions, up to about batchBytes from each source at once, and passes each batch to install.
func (c *Copier) fetchInBatches(ctx context.Context, jobs []*repairJob, batchBytes int, install func([]*repairJob) error) error {
	remaining := slices.DeleteFunc(slices.Clone(jobs), func(job *repairJob) bool { return len(job.missing) == 0 })
	var group errgroup.Group
	slots := make(chan struct{}, fetchConcurrency)
	for len(remaining) > 0 {
		slots <- struct{}{} // before the window, whose latency must not include this wait
		var batch []*repairJob
		finishFetch, err := c.window.Acquire(ctx, func(windowSize int) (byteCount int) {
			batch, byteCount = selectBatch(remaining, batchBytes, windowSize/fetchConcurrency)
			return byteCount
		})
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		remaining = remaining[len(batch):]
		group.Go(func() error {
			defer func() { <-slots }()
			err := c.fetchShards(ctx, batch)
			finishFetch()
			if err != nil {
				return err
			}
			return install(batch)
		})
	}
	return group.Wait()
}

// selectBatch returns the first jobs, up to about maxSourceBytes from each source and maxBytes from all.
func selectBatch(jobs []*repairJob, maxSourceBytes, maxBytes int) (batch []*repairJob, totalBytes int) {
	sourceBytes := 0
	for len(batch) < len(jobs) && sourceBytes < maxSourceBytes && totalBytes < maxBytes {
		for _, revision := range jobs[len(batch)].missing {
			sourceBytes += int(revision.ShardSize)
			totalBytes += int(revision.ShardSize) * int(revision.DataShards)
		}
		batch = jobs[:len(batch)+1]
	}
	return batch, totalBytes
}

// queueFailures lets the caller move past the keys that are still unrepaired. A disk must not
// vote while it lacks a revision that may be committed, so startVoting repeats the queued keys.
// Only a key that the queue has no room for makes the caller wait.
func (c *Copier) queueFailures(jobs []*repairJob, mode repairMode) (err error) {
	for _, job := range jobs {
		if job.failure.Err == nil {
			continue
		}
		isQueued := c.queue.AddFailure(repairqueue.Item{Kind: repairqueue.Record, Key: job.Key}, job.failure)
		preventsVoting := job.omitsRevision && !c.voter.IsVoting()
		if preventsVoting && (mode == copyBeforeVoting || !isQueued) {
			err = fmt.Errorf("key=%q revision=%v may be committed, but too few disks have its shards", job.Key, job.failure.Revision)
		}
	}
	return err
}

func (c *Copier) planRepairs(ctx context.Context, keys []*message.ScannedKey, found *sources, verifyShards bool) (jobs []*repairJob, err error) {
	for batch := range slices.Chunk(keys, verifyBatchSize) {
		local, err := c.readLocalRecords(ctx, batch, verifyShards)
		if err != nil {
			return nil, err
		}
		for index, key := range batch {
			job := &repairJob{ScannedKey: key}
			for _, record := range local[index] {
				job.Add(c.set.Position, record)
			}
			for _, revision := range job.Candidates {
				if !coversRevision(local[index], revision.Revision, 0) {
					// A row is marked while it is in flight. A voting disk copies it from few peers only when it repeats the key.
					job.addMissing(revision, found, verifyShards || !c.voter.IsVoting() || !recordname.IsRow(key.Key))
				} else if !coversRevision(local[index], revision.Revision, revision.Flags&revisioned.Marked) {
					if err := c.store.Mark(key.Key, revision.Revision); err != nil {
						return nil, err
					}
				}
				if revision.IsMarked() {
					break
				}
			}
			jobs = append(jobs, job)
		}
	}
	return jobs, nil
}

// readLocalRecords returns each key's records. With verifyShards, those with an unreadable shard have NoShard set.
func (c *Copier) readLocalRecords(ctx context.Context, keys []*message.ScannedKey, verifyShards bool) (records [][]revisioned.Record, err error) {
	names, records := make([]string, len(keys)), make([][]revisioned.Record, len(keys))
	for index, key := range keys {
		names[index] = key.Key
		if records[index], err = c.store.Get(key.Key); err != nil {
			return nil, err
		}
	}
	if !verifyShards {
		return records, nil
	}
	// Only disk.Sweep bypasses the page cache, which may hold a corrupt shard intact.
	shards := c.voter.ReadShards(ctx, names, records, disk.Sweep, func(string) {})
	for keyIndex := range records {
		records[keyIndex] = slices.Clone(records[keyIndex])
		for index, record := range records[keyIndex] {
			if len(shards[0]) != int(record.ShardSize) {
				records[keyIndex][index].Flags |= revisioned.NoShard
			}
			buffer.Put(shards[0])
			shards = shards[1:]
		}
	}
	return records, nil
}

func (c *Copier) installBatch(ctx context.Context, jobs []*repairJob, found *sources, mode repairMode) error {
	for _, job := range jobs {
		for _, revision := range slices.Backward(job.missing) {
			if mode == copyMissing && c.hasReceivedRow(job.Key, revision.Revision) {
				continue
			}
			err := c.installRevision(ctx, job, revision, found)
			if errors.Is(err, disk.ErrFull) && mode == verifyAndCopy {
				// The key waits in the queue. A later one may be a repair that frees space, which the disk accepts.
				job.failure = repairqueue.Failure{Err: disk.ErrFull, Revision: revision.Revision}
			} else if err != nil {
				return err
			}
		}
		job.ReleaseShards()
	}
	return c.store.Sync(ctx)
}

// hasReceivedRow reports whether key is a row that has arrived since its copy was planned. That copy
// would count as missed by the peers to which the row was on its way too.
func (c *Copier) hasReceivedRow(key string, revision revisioned.Revision) bool {
	if !c.voter.IsVoting() || !recordname.IsRow(key) {
		return false
	}
	records, _ := c.store.Get(key)
	return coversRevision(records, revision, 0)
}

// installRevision stores this disk's shard of revision. If the revision cannot be
// decoded, a committed one is stored without a shard, so that the disk never
// reports it absent. An uncommitted one is left out, unless a restarted disk could then never vote. Both are retried.
func (c *Copier) installRevision(ctx context.Context, job *repairJob, revision *message.Candidate, found *sources) error {
	write := message.WriteRequest{Key: job.Key, PurgeEpoch: found.purgeEpoch, Record: revision.Record}
	storesBody := revision.ShardSize > 0 && c.voter.KeepsBody(job.Key)
	shard, decodeErr := c.reconstructShard(revision, storesBody)
	defer buffer.Put(shard)
	if decodeErr != nil {
		records, err := c.store.Get(job.Key)
		// Peers drop a revision as soon as a newer one is committed.
		isObsolete := !revision.Disks.Has(c.set.Position) && coversRevision(records, revision.Revision, 0)
		if err != nil || isObsolete {
			return err
		}
		job.failure.Err = decodeErr
		job.failure.Revision = revision.Revision
		job.failure.IsUnmarked = !revision.IsMarked()
		if job.failure.IsUnmarked {
			job.failure.MayBeCommitted = true
			if revision.Disks.Has(c.set.Position) {
				return nil
			}
			if c.voter.IsVoting() || c.voter.IsBlank() || !c.isUndecidable(revision, found) {
				job.omitsRevision = true
				return nil
			}
		}
		write.Record.Flags |= revisioned.NoShard
	} else if storesBody {
		write.Record.Flags |= revisioned.HasBody
	}
	err := c.voter.StoreCopy(ctx, &write, shard, revision.Disks)
	if errors.Is(err, disk.ErrFull) && !c.voter.IsVoting() {
		return c.installInReserve(ctx, job, revision, found, &write, shard)
	}
	if err == nil && decodeErr == nil {
		c.repairedCount.Add(1)
		c.repairedBytes.Add(uint64(len(shard)))
	}
	return err
}

// isUndecidable reports whether no disk can still supply the shards of an unmarked revision, or the proof that it is not committed.
func (c *Copier) isUndecidable(revision *message.Candidate, found *sources) bool {
	return found.present|found.lost == c.set.AllPositions() && (revision.Disks&^revision.NoShardDisks).Count() < int(revision.DataShards)
}

// reconstructShard returns this disk's shard of revision, or its body, or nil if it has no data.
func (c *Copier) reconstructShard(revision *message.Candidate, returnsBody bool) ([]byte, error) {
	if !revision.HasData() {
		return nil, errTooFewShards
	}
	if revision.ShardSize == 0 {
		return nil, nil
	}
	shards := revision.Shards[:c.set.DiskCount]
	dataShards := int(revision.DataShards)
	if returnsBody {
		return c.codec.Decode(shards, dataShards, dataShards*int(revision.ShardSize))
	}
	return c.codec.Reconstruct(shards, dataShards, c.set.Position)
}

// omitForeignKeys returns the keys that catch-up must copy.
func (c *Copier) omitForeignKeys(keys []*message.ScannedKey) (stored []*message.ScannedKey, err error) {
	stored = slices.DeleteFunc(slices.Clone(keys), func(key *message.ScannedKey) bool {
		role, _, roleErr := c.voter.FindRole(key.Key)
		if roleErr != nil {
			err = roleErr
		}
		return role == protocol.Foreign
	})
	return stored, err
}
