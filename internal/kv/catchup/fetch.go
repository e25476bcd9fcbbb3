package catchup

import (
	"context"
	"slices"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/tablestore"
)

const (
	// A source that has not delivered a batch after slowSourceTimeout is replaced by another.
	slowSourceTimeout = 2 * time.Second
	// bodyBatchSize is small because the reads of one request are sequential, and on a source
	// of a rebuild each waits behind several batches.
	bodyBatchSize = 12
)

// FetchBodies returns the body of each of revisions, with its padding, or nil if the peers cannot
// supply it. It takes no lock. Neighbouring revisions share their reads, and this server's disk does none.
func (c *Copier) FetchBodies(ctx context.Context, revisions []disk.ShardRef) [][]byte {
	bodies := make([][]byte, len(revisions))
	jobs := make([]*repairJob, len(revisions))
	for index, revision := range revisions {
		missing := &message.Candidate{Record: revision.Record, ShardDisks: c.peers & c.set.ResponsivePositions()}
		jobs[index] = &repairJob{ScannedKey: &message.ScannedKey{Key: revision.Key, Candidates: message.Candidates{missing}}, missing: message.Candidates{missing}}
	}
	// Shards cost a seek on each of their disks for every run of neighbours, and stored bodies one seek each.
	batches := [][]*repairJob{jobs}
	if countLogRuns(revisions)*c.set.InlineDataShards() >= len(revisions) {
		batches = slices.Collect(slices.Chunk(c.fetchStoredBodies(ctx, jobs), bodyBatchSize))
	}
	worker.RunConcurrently(batches, fetchConcurrency, func(_ int, batch []*repairJob) {
		_ = c.fetchShards(ctx, batch) // The bodies stay nil.
	})
	for index, job := range jobs {
		bodies[index], _ = c.reconstructShard(job.missing[0], true)
		job.ReleaseShards()
	}
	return bodies
}

// countLogRuns returns the number of reads that the local revisions would cost, and thus probably those of a peer.
func countLogRuns(revisions []disk.ShardRef) (runCount int) {
	positions := make([]uint64, len(revisions))
	for index, revision := range revisions {
		positions[index] = revision.Record.Location.Position
	}
	slices.Sort(positions)
	for index, position := range positions {
		if index == 0 || position > positions[index-1]+tablestore.MaxCoalescedGap {
			runCount++
		}
	}
	return runCount
}

// fetchStoredBodies reads the revision of each job from the peer that keeps its body, which costs one
// seek instead of one for each data shard. It returns the jobs that still need shards.
func (c *Copier) fetchStoredBodies(ctx context.Context, jobs []*repairJob) (incomplete []*repairJob) {
	usable := c.peers &^ c.set.FindDelayedPositions(quorum.HealRead, quorum.MaxDelayMargin)
	requests := shardRequests{detail: message.DetailBodies}
	for _, job := range jobs {
		position := protocol.FindPartition(c.set.Index, job.Key, c.set.AllPositions())
		if usable.Has(position) && len(requests.keys[position]) < bodyBatchSize {
			requests.targets |= diskset.MaskOf(position)
			requests.keys[position] = append(requests.keys[position], job.ScannedKey)
		}
	}
	if requests.targets != 0 {
		accepted, isTimeout, _ := c.readPeerShards(ctx, &requests, true) // fetchShards replaces what is missing.
		if isTimeout {
			c.set.RecordLateReads(requests.targets&^accepted, quorum.HealRead, slowSourceTimeout)
		}
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(job *repairJob) bool { return job.missing[0].HasData() })
}

// shardRequests holds the keys to read from each peer in one round.
type shardRequests struct {
	detail  message.Detail
	targets diskset.Mask
	keys    [diskset.MaxDiskCount][]*message.ScannedKey
}

// fetchShards reads just enough shards for the missing revisions, and replaces those
// that fail. Successive batches start at different peers, which spreads the reads.
func (c *Copier) fetchShards(ctx context.Context, jobs []*repairJob) error {
	firstPeer := int(c.batchCount.Add(1) * uint64(c.set.InlineDataShards()+1) % uint64(c.set.DiskCount))
	answered := make([]diskset.Mask, len(jobs))
	usable := c.peers
	for {
		slow := c.set.FindDelayedPositions(quorum.HealRead, quorum.MaxDelayMargin)
		selected := make([]diskset.Mask, len(jobs))
		requests := shardRequests{detail: message.DetailShards}
		for index, job := range jobs {
			selected[index] = job.selectSources(usable&^answered[index], slow, firstPeer)
			requests.targets |= selected[index]
			for position := range selected[index].Positions() {
				requests.keys[position] = append(requests.keys[position], job.ScannedKey)
			}
		}
		if requests.targets == 0 {
			return nil
		}
		accepted, isTimeout, err := c.readPeerShards(ctx, &requests, requests.targets&slow == 0)
		if err != nil {
			return err
		}
		for index := range jobs {
			answered[index] |= selected[index] & accepted
		}
		if isTimeout {
			c.set.RecordLateReads(requests.targets&^accepted, quorum.HealRead, slowSourceTimeout)
		} else {
			usable &^= requests.targets &^ accepted
		}
	}
}

// readPeerShards merges the replies to requests into their keys. hasTimeout is false when a
// slow source is among the targets, which means that no other could replace it.
func (c *Copier) readPeerShards(ctx context.Context, requests *shardRequests, hasTimeout bool) (accepted diskset.Mask, isTimeout bool, err error) {
	readContext := ctx
	if hasTimeout {
		var cancel context.CancelFunc
		readContext, cancel = context.WithTimeout(ctx, slowSourceTimeout)
		defer cancel()
	}
	// An error means only that some target did not deliver.
	replies, _ := c.set.Gather(readContext, quorum.GatherPlan{
		Class: transport.Heal, Method: rpc.ReadRecords, Targets: requests.targets,
		BuildRequest: func(position int) []byte {
			request := message.ReadRequest{Detail: requests.detail}
			for _, key := range requests.keys[position] {
				request.Keys = append(request.Keys, key.Key)
			}
			return request.Append(nil)
		},
		IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted == requests.targets },
	})
	defer replies.Release()
	for position := range replies.Accepted.Positions() {
		if err := mergeReadReply(requests.keys[position], position, replies.Bodies[position]); err != nil {
			return 0, false, err
		}
	}
	return replies.Accepted, readContext.Err() != nil, ctx.Err()
}

// selectSources returns the peers among usable that complete the shards of the missing
// revisions. It selects slow ones only where the others do not suffice.
func (job *repairJob) selectSources(usable, slow diskset.Mask, firstPeer int) (selected diskset.Mask) {
	for _, revision := range job.missing {
		holders := revision.ShardDisks & usable
		neededCount := int(revision.DataShards) - revision.ShardCount
		if revision.HasData() || holders.Count() < neededCount {
			continue
		}
		for _, candidates := range [...]diskset.Mask{holders &^ slow, holders} {
			for step := 0; step < diskset.MaxDiskCount && (selected&holders).Count() < neededCount; step++ {
				selected |= candidates & diskset.MaskOf((firstPeer+step)%diskset.MaxDiskCount)
			}
		}
	}
	return selected
}
