// Package pack decides which objects to store in packs, and which packs to compact. It works from the local
// index, which gives only hints: package object/pack keeps every object readable, whatever is decided here.
package pack

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/clock"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/local"
	"skerry/internal/object/codec"
	objectpack "skerry/internal/object/pack"
)

const (
	// Smaller objects are normally inline. Larger ones have wide codes of their own.
	minMemberBytes = 128<<10 + 1
	maxMemberBytes = 4 << 20
	// defaultShardBytes makes a pack of 12+4 96 MiB, which its server holds in memory.
	defaultShardBytes = 8 << 20
	// defaultMinAge excludes the temporary files of a pipeline.
	defaultMinAge = 7 * 24 * time.Hour
	// defaultMaxDeadAge leaves a third of 30 days for finding a dead member, for outages and for garbage collection.
	defaultMaxDeadAge = 20 * 24 * time.Hour

	minPassInterval, maxPassInterval = time.Second, 24 * time.Hour
	// startDelayDivisor makes the scan of the objects wait an hour after a restart, by default.
	startDelayDivisor = 24
	// retryDelay exceeds the time for which writes avoid a disk that was late.
	retryDelay      = 15 * time.Second
	maxAttemptCount = 3
	// maxPollInterval is how soon a task notices that it is needed or possible again.
	maxPollInterval = time.Minute
)

// Policy selects what to pack and to compact. A zero field selects its default.
type Policy struct {
	// MinAge is the time since its upload after which an object is packed.
	MinAge time.Duration
	// MaxDeadAge is the time from the discovery of a pack's first dead member until its compaction.
	MaxDeadAge time.Duration
	// MinMemberCount defaults to the number of data shards. Each member of a smaller pack would be on several disks.
	MinMemberCount int
	// ShardBytes is the size of each shard of a full pack, and at most the default.
	ShardBytes int64
}

// Stats describes the packs for which one disk is responsible, so those of all disks add up.
// The sizes are without parity, and are those of the latest pass since the disk was attached.
type Stats struct {
	PackCount int64 `json:"packs"`
	// PackedBytes is the size of the objects in the packs, and DeadBytes that of the deleted ones.
	PackedBytes int64 `json:"packed_bytes"`
	DeadBytes   int64 `json:"dead_bytes"`
	// PendingBytes is the size of the objects that are yet to be packed, including those below Policy.MinAge.
	PendingBytes int64 `json:"pending_bytes"`
	// SwappedCount counts the objects that were moved into a pack, and RemovedCount the removed packs, since the disk was attached.
	SwappedCount int64 `json:"swapped_objects"`
	RemovedCount int64 `json:"removed_packs"`
}

// Add returns the sum of s and other.
func (s Stats) Add(other Stats) Stats {
	s.PackCount += other.PackCount
	s.PackedBytes += other.PackedBytes
	s.DeadBytes += other.DeadBytes
	s.PendingBytes += other.PendingBytes
	s.SwappedCount += other.SwappedCount
	s.RemovedCount += other.RemovedCount
	return s
}

// rangeCount divides the packs by the first byte of their data IDs. Each range is a random sample.
const rangeCount = 256

// Packer packs the objects for whose keys its disk's server is the preferred holder, and compacts those packs.
type Packer struct {
	*local.Disk
	policy Policy
	// creating is held while a pack's members are being swapped, during which they look dead.
	creating *semaphore.Weighted
	scan     objectScan // belongs to RunPackingStep
	audit    auditCycle // belongs to RunCompactionStep

	mutex        sync.Mutex
	statsByRange [rangeCount]Stats // only the sizes of packs
	counters     Stats             // the other fields
}

// New returns a Packer that resumes the passes of d.
func New(d *local.Disk, policy Policy) *Packer {
	policy.MinAge = cmp.Or(policy.MinAge, defaultMinAge)
	policy.MaxDeadAge = cmp.Or(policy.MaxDeadAge, defaultMaxDeadAge)
	policy.MinMemberCount = cmp.Or(policy.MinMemberCount, d.Set.WriteQuorum())
	policy.ShardBytes = min(cmp.Or(policy.ShardBytes, defaultShardBytes), defaultShardBytes)
	p := &Packer{
		Disk: d, policy: policy, creating: semaphore.NewWeighted(1),
		scan: objectScan{Traversal: d.ResumeTraversal(scanStateName)}, audit: resumeAuditCycle(d),
	}
	p.scan.earliestTime = time.Now().Add(p.getPassInterval() / startDelayDivisor)
	return p
}

// GetStats does no I/O.
func (p *Packer) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := p.counters
	for _, stats := range &p.statsByRange {
		total = total.Add(stats)
	}
	return total
}

func (p *Packer) updateStats(update func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update()
}

// getPassInterval separates two passes over the objects, and two over the packs.
func (p *Packer) getPassInterval() time.Duration {
	const passesPerDeadAge = 20
	return max(minPassInterval, min(p.policy.MinAge, p.policy.MaxDeadAge/passesPerDeadAge, maxPassInterval))
}

func (p *Packer) getPollInterval() time.Duration { return min(p.getPassInterval(), maxPollInterval) }

func (p *Packer) newThrottle(ctx context.Context) objectpack.Throttle {
	return func(work func()) { p.Pacer.RunStep(ctx, p.Set.Index, work) }
}

// isPreferredHolder also lets this server read the record name from its own disk alone.
func (p *Packer) isPreferredHolder(name string) bool {
	return protocol.FindPartition(p.Set.Index, name, p.Set.AllPositions()) == p.Set.Position
}

// servesAllOf reports whether the key of the record name is in the disk's set, and no move affects it.
func (p *Packer) servesAllOf(name string) bool {
	role, _ := p.MakeKey(name).FindRole(p.Replicas.Sets().Layout.Current())
	return role == protocol.Owner
}

// drawPackRef returns a new pack for which this disk is responsible.
func (p *Packer) drawPackRef() recordname.PackRef {
	for {
		if ref := (recordname.PackRef{Set: p.Set.Index, DataID: extent.NewDataID()}); p.isPreferredHolder(ref.FormatName()) {
			return ref
		}
	}
}

// packMembers stores the first of queue in full packs, and returns the others. With isLast,
// it also writes a smaller pack, and returns fewer than Policy.MinMemberCount. A failed pack's members are not returned.
func (p *Packer) packMembers(ctx context.Context, queue []codec.PackMember, isLast bool) (remaining []codec.PackMember, swappedBytes int64, err error) {
	dataShards := p.Set.WriteQuorum()
	maxBytes := max(int64(dataShards)*p.policy.ShardBytes, maxMemberBytes)
	for len(queue) > 0 && err == nil {
		sizes := make([]int64, len(queue))
		for index, member := range queue {
			sizes[index] = member.Size
		}
		count := len(queue)
		if sumSizes(queue) > maxBytes {
			count = objectpack.SelectMemberCount(sizes, dataShards, maxBytes)
		} else if !isLast || count < p.policy.MinMemberCount {
			break
		}
		var packedBytes int64
		packedBytes, err = p.createPackWithRetries(ctx, queue[:count])
		queue, swappedBytes = queue[count:], swappedBytes+packedBytes
	}
	return queue, swappedBytes, err
}

// createPackWithRetries outlasts one late disk, which fails a pack because that has no spare shard.
func (p *Packer) createPackWithRetries(ctx context.Context, members []codec.PackMember) (swappedBytes int64, err error) {
	for attemptCount := 1; ; attemptCount++ {
		swappedBytes, err = p.createPack(ctx, members)
		if err == nil || attemptCount == maxAttemptCount || !clock.Sleep(ctx, min(retryDelay, p.getPollInterval())) || !p.canWritePacks() {
			return swappedBytes, err
		}
	}
}

func (p *Packer) createPack(ctx context.Context, members []codec.PackMember) (swappedBytes int64, err error) {
	if err := p.creating.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer p.creating.Release(1)
	ref := p.drawPackRef()
	result, err := p.Packs.Create(ctx, objectpack.CreateRequest{Ref: ref, DataShards: p.Set.WriteQuorum(), Members: members, Throttle: p.newThrottle(ctx)})
	if result.MemberErr != nil && ctx.Err() == nil {
		p.Logger.Warn("an object was left out of a pack, and will be retried in the next pass", "cause", result.MemberErr)
	}
	p.updateStats(func() {
		p.counters.SwappedCount += int64(result.SwappedCount)
		stats := &p.statsByRange[ref.DataID[0]]
		*stats = stats.Add(Stats{PackCount: int64(min(1, result.SwappedCount)), PackedBytes: result.SwappedBytes})
	})
	return result.SwappedBytes, err
}

func sumSizes(members []codec.PackMember) (size int64) {
	for _, member := range members {
		size += member.Size
	}
	return size
}
