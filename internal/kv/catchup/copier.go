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
	"skerry/internal/format/rpc"
	"skerry/internal/format/versioned"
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
	errUncommitted  = errors.New("version is on too few disks to be committed")
)

// Copier reads versions from the peers, and stores those that one incarnation of a disk lacks.
// Repair and Compare require that the disk has joined its set.
type Copier struct {
	localDisk
	queue *repairqueue.Queue
	codec *erasure.Codec
	pacer Pacer
	// window keeps the shards that a slow link has yet to deliver from exceeding slowSourceTimeout.
	window *inflight.Window

	mutex sync.Mutex // guards recordedBy
	// recordedBy holds the incarnation of each peer that has recorded that of this disk.
	recordedBy [diskset.MaxDiskCount]diskset.Incarnation

	slowSources                              slowSources
	repairedCount, repairedBytes, batchCount atomic.Uint64
}

// NewCopier returns a Copier for the disk of v. It adds the keys that it cannot repair to queue.
func NewCopier(v *voter.Voter, queue *repairqueue.Queue, codec *erasure.Codec, pacer Pacer) *Copier {
	return &Copier{localDisk: newLocalDisk(v), queue: queue, codec: codec, pacer: pacer, window: inflight.NewWindow(minFetchWindow, slowSourceTimeout/2)}
}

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
func coversVersion(records []versioned.Record, version versioned.Version, flags versioned.Flags) bool {
	return slices.ContainsFunc(records, func(r versioned.Record) bool {
		order := r.Version.Compare(version)
		return order > 0 && r.Flags&versioned.Marked != 0 || order == 0 && r.Flags&(flags|versioned.NoShard) == flags
	})
}

// Repair verifies the disk's copies of keys, and repairs them from its peers.
// It adds a failure to the repair queue for each key that it cannot repair.
func (c *Copier) Repair(ctx context.Context, keys []string) error {
	return c.repairKeys(ctx, keys, verifyAndCopy)
}

// repairKeys brings the local copies of keys up to date. It takes no lock:
// versions are immutable, and the disk ignores one below a committed version.
func (c *Copier) repairKeys(ctx context.Context, keys []string, mode repairMode) error {
	for page := range slices.Chunk(keys, comparePageSize) {
		request := message.ReadRequest{Keys: page, Detail: message.DetailVersions}.Append(nil)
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
	missing message.Candidates // versions that the local disk should hold and lacks, newest first
	failure repairqueue.Failure
	// omitsVersion is set if the local disk has no record of a version that may be committed.
	omitsVersion bool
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
func (c *Copier) repairScanned(ctx context.Context, keys []*message.ScannedKey, found sources, mode repairMode) error {
	keys, err := c.omitForeignKeys(keys)
	if err != nil {
		return err
	}
	jobs, err := c.planRepairs(ctx, keys, &found, mode == verifyAndCopy)
	if err != nil {
		return err
	}
	if err := c.copyMissingVersions(ctx, jobs, &found, mode); err != nil {
		return err
	}
	return c.queueFailures(jobs, mode)
}

func (c *Copier) copyMissingVersions(ctx context.Context, jobs []*repairJob, found *sources, mode repairMode) error {
	remaining := slices.DeleteFunc(slices.Clone(jobs), func(job *repairJob) bool { return len(job.missing) == 0 })
	var group errgroup.Group
	slots := make(chan struct{}, fetchConcurrency)
	for len(remaining) > 0 {
		slots <- struct{}{} // before the window, whose latency must not include this wait
		var batch []*repairJob
		finishFetch, err := c.window.Acquire(ctx, func(windowSize int) (byteCount int) {
			batch, byteCount = selectBatch(remaining, windowSize/fetchConcurrency)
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
			return c.installBatch(ctx, batch, found, mode)
		})
	}
	return group.Wait()
}

// selectBatch returns the first jobs, up to about fetchBatchBytes from each source and maxBytes from all.
func selectBatch(jobs []*repairJob, maxBytes int) (batch []*repairJob, totalBytes int) {
	sourceBytes := 0
	for len(batch) < len(jobs) && sourceBytes < fetchBatchBytes && totalBytes < maxBytes {
		for _, version := range jobs[len(batch)].missing {
			sourceBytes += int(version.ShardSize)
			totalBytes += int(version.ShardSize) * int(version.DataShards)
		}
		batch = jobs[:len(batch)+1]
	}
	return batch, totalBytes
}

// queueFailures lets the caller move past the keys that are still unrepaired. A disk must not
// vote while it lacks a version that may be committed, so startVoting repeats the queued keys.
// Only a key that the queue has no room for makes the caller wait.
func (c *Copier) queueFailures(jobs []*repairJob, mode repairMode) (err error) {
	for _, job := range jobs {
		if job.failure.Err == nil {
			continue
		}
		isQueued := c.queue.AddFailure(repairqueue.Item{Kind: repairqueue.Record, Key: job.Key}, job.failure)
		preventsVoting := job.omitsVersion && !c.voter.IsVoting()
		if preventsVoting && (mode == copyBeforeVoting || !isQueued) {
			err = fmt.Errorf("key=%q version=%v may be committed, but too few disks have its shards", job.Key, job.failure.Version)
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
			for _, version := range job.Candidates {
				if !coversVersion(local[index], version.Version, 0) {
					job.addMissing(version, found)
				} else if !coversVersion(local[index], version.Version, version.Flags&versioned.Marked) {
					if err := c.store.Mark(key.Key, version.Version); err != nil {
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
func (c *Copier) readLocalRecords(ctx context.Context, keys []*message.ScannedKey, verifyShards bool) (records [][]versioned.Record, err error) {
	names, records := make([]string, len(keys)), make([][]versioned.Record, len(keys))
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
				records[keyIndex][index].Flags |= versioned.NoShard
			}
			buffer.Put(shards[0])
			shards = shards[1:]
		}
	}
	return records, nil
}

func (c *Copier) installBatch(ctx context.Context, jobs []*repairJob, found *sources, mode repairMode) error {
	for _, job := range jobs {
		for _, version := range slices.Backward(job.missing) {
			err := c.installVersion(ctx, job, version, found)
			if errors.Is(err, disk.ErrFull) && mode == verifyAndCopy {
				// The key waits in the queue. A later one may be a repair that frees space, which the disk accepts.
				job.failure = repairqueue.Failure{Err: disk.ErrFull, Version: version.Version}
			} else if err != nil {
				return err
			}
		}
		job.ReleaseShards()
	}
	return c.store.Sync(ctx)
}

// installVersion stores this disk's shard of version. If the version cannot be
// decoded, a committed one is stored without a shard, so that the disk never
// reports it absent. An uncommitted one is left out, unless a restarted disk could then never vote. Both are retried.
func (c *Copier) installVersion(ctx context.Context, job *repairJob, version *message.Candidate, found *sources) error {
	write := message.WriteRequest{Key: job.Key, PurgeEpoch: found.purgeEpoch, Record: version.Record}
	storesBody := version.ShardSize > 0 && c.voter.KeepsBody(job.Key)
	shard, decodeErr := c.reconstructShard(version, storesBody)
	defer buffer.Put(shard)
	if decodeErr != nil {
		records, err := c.store.Get(job.Key)
		// Peers drop a version as soon as a newer one is committed.
		isObsolete := !version.Disks.Has(c.set.Position) && coversVersion(records, version.Version, 0)
		if err != nil || isObsolete {
			return err
		}
		job.failure.Err = decodeErr
		job.failure.Version = version.Version
		job.failure.IsUnmarked = !version.IsMarked()
		if job.failure.IsUnmarked {
			job.failure.MayBeCommitted = true
			if version.Disks.Has(c.set.Position) {
				return nil
			}
			if c.voter.IsVoting() || c.voter.IsBlank() || !c.isUndecidable(version, found) {
				job.omitsVersion = true
				return nil
			}
		}
		write.Record.Flags |= versioned.NoShard
	} else if storesBody {
		write.Record.Flags |= versioned.HasBody
	}
	err := c.voter.StoreCopy(ctx, &write, shard, version.Disks)
	if errors.Is(err, disk.ErrFull) && !c.voter.IsVoting() {
		return c.installInReserve(ctx, job, version, found, &write, shard)
	}
	if err == nil && decodeErr == nil {
		c.repairedCount.Add(1)
		c.repairedBytes.Add(uint64(len(shard)))
	}
	return err
}

// isUndecidable reports whether no disk can still supply the shards of an unmarked version, or the proof that it is not committed.
func (c *Copier) isUndecidable(version *message.Candidate, found *sources) bool {
	return found.present|found.lost == c.set.AllPositions() && (version.Disks&^version.NoShardDisks).Count() < int(version.DataShards)
}

// reconstructShard returns this disk's shard of version, or its body, or nil if it has no data.
func (c *Copier) reconstructShard(version *message.Candidate, returnsBody bool) ([]byte, error) {
	if !version.HasData() {
		return nil, errTooFewShards
	}
	if version.ShardSize == 0 {
		return nil, nil
	}
	shards := version.Shards[:c.set.DiskCount]
	dataShards := int(version.DataShards)
	if returnsBody {
		return c.codec.Decode(shards, dataShards, dataShards*int(version.ShardSize))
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
