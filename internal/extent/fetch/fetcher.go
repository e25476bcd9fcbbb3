// Package fetch reads ranges of extent shards from the disks of a set, for downloads and repairs. It
// decodes a range from other shards if its own disk fails or is late.
package fetch

import (
	"sync/atomic"
	"time"

	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
)

// Fetcher holds what one server's reads have learned about the disks. It is safe for concurrent use.
type Fetcher struct {
	caller   *message.Caller
	sets     *quorum.Sets
	codecs   extent.Codecs
	policies [transport.ClassCount]*readPolicy
	workers  worker.Pool

	// rotatingDisks has, by set, a diskset.Mask from the latest replies.
	rotatingDisks growing.Array[atomic.Uint32]

	hedgedReads, degradedReads atomic.Uint64
}

// New returns a Fetcher for the disks of sets.
func New(peers *transport.Transport, sets *quorum.Sets) *Fetcher {
	f := &Fetcher{caller: message.NewCaller(peers, sets), sets: sets, codecs: extent.NewCodecs(sets.Layout.Current().Geometry.DiskCount)}
	for _, policy := range []*readPolicy{
		{class: transport.Small, minHedgeDelay: 10 * time.Millisecond, minRotatingHedgeDelay: 50 * time.Millisecond},
		{class: transport.Bulk, minHedgeDelay: 100 * time.Millisecond, minRotatingHedgeDelay: 400 * time.Millisecond},
		{class: transport.Heal, minHedgeDelay: 2 * time.Second},
	} {
		f.policies[policy.class] = policy
	}
	return f
}

// Close waits for the outstanding calls.
func (f *Fetcher) Close() { f.workers.Close() }

// NewGatherer prepares one read from set. class is transport.Small, transport.Bulk or transport.Heal.
// retryTimeout is how long a span that lacks sources waits for connections or for busy disks.
func (f *Fetcher) NewGatherer(set int, class transport.Class, retryTimeout time.Duration) Gatherer {
	return Gatherer{fetcher: f, set: f.sets.Get(set), policy: f.policies[class], retryTimeout: retryTimeout}
}

// NewRepairGatherer prepares a read that decodes every range. sourceOrder lists all positions of set by preference.
func (f *Fetcher) NewRepairGatherer(set int, sourceOrder []int) Gatherer {
	g := f.NewGatherer(set, transport.Heal, 0)
	g.isRepair = true
	copy(g.sourceOrder[:], sourceOrder)
	return g
}

// HasRotatingDisks reports whether reads from set cost seeks. A disk finds that out only after several reads.
func (f *Fetcher) HasRotatingDisks(set int) bool {
	return diskset.Mask(f.rotatingDisks.At(set).Load()).Count() > f.sets.Get(set).ParityCount
}

// RecordRotation notes whether a disk has reported that it is rotating.
func (f *Fetcher) RecordRotation(set, position int, isRotating bool) {
	bit := uint32(diskset.MaskOf(position))
	if isRotating {
		f.rotatingDisks.At(set).Or(bit)
	} else {
		f.rotatingDisks.At(set).And(^bit)
	}
}

// Stats holds a Fetcher's counters since its start.
type Stats struct {
	HedgedReadCount   uint64 // shard reads that were late enough to ask other disks
	DegradedReadCount uint64 // shard ranges that a client read decoded from parity
}

// Stats returns the current counters.
func (f *Fetcher) Stats() Stats {
	return Stats{HedgedReadCount: f.hedgedReads.Load(), DegradedReadCount: f.degradedReads.Load()}
}
