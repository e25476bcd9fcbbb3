package repair

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/inflight"
	"skerry/internal/cluster/quorum"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
)

const (
	// minDecodingWindow admits one batch.
	minDecodingWindow = 256 << 10
	// loadRetention makes a source's load reflect about the last twenty batches, which are those in flight.
	loadRetention = 0.95
)

// balancer spreads the batches of one local disk over the decoders and the sources of its set. A rebuild
// advances at the rate of its busiest source, and each decoder sees too few batches to know which that is.
// It is safe for concurrent use.
type balancer struct {
	set *quorum.Set
	// window keeps the batches that a slow link has yet to deliver from exceeding the timeout of callDecoder. Up to that
	// latency it grows, so that the sources still have reads waiting while batches spend seconds on slow machines.
	window *inflight.Window
	// hasSlowRequest is set once a request has taken half of that timeout.
	hasSlowRequest atomic.Bool

	mutex       sync.Mutex
	lastDecoder int
	// These are indexed by position.
	latencies [diskset.MaxDiskCount]time.Duration // of the latest read
	loads     [diskset.MaxDiskCount]float64       // expected latencies of the recent reads
}

func (r *Reconstructor) getBalancer(set *quorum.Set) *balancer {
	current := r.balancers.At(set.Index)
	if current.Load() == nil {
		// The sets of a server share their peers, so each starts with another decoder.
		current.CompareAndSwap(nil, &balancer{
			set: set, lastDecoder: set.Index,
			window: inflight.NewWindow(minDecodingWindow, message.QuorumTimeout/4),
		})
	}
	return current.Load()
}

// getMaxRequestSize returns the most shard bytes for one request. A request that times out loses what it has received,
// so at a constant size it could fail forever. Half of the window is the least with which one request can enlarge it.
func (b *balancer) getMaxRequestSize() int {
	if !b.hasSlowRequest.Load() {
		return message.MaxRepairSize
	}
	blockCount := (b.window.GetSize() + 2*extent.BlockSize - 1) / (2 * extent.BlockSize)
	return min(blockCount*extent.BlockSize, message.MaxRepairSize)
}

// findSources returns the other disks that probably have their shards, and answer in time.
func (b *balancer) findSources() (sources diskset.Mask) {
	for position := range b.set.ReadablePositions().Positions() {
		if position != b.set.Position && !b.set.Health[position].LacksShards() {
			sources |= diskset.MaskOf(position)
		}
	}
	return sources
}

// orderSources returns all positions, for a batch that reads the first readCount of them. Each source is
// among those in inverse proportion to its latency.
//
// Another disk that is being rebuilt has the lowest latency, because it refuses at once. It comes last:
// each refusal makes it repair that shard out of order, at the cost of a seek on every source.
func (b *balancer) orderSources(readCount int) []int {
	sources := b.findSources()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	order := slices.SortedStableFunc(sources.Positions(), func(first, second int) int { return cmp.Compare(b.loads[first], b.loads[second]) })
	for rank, position := range order {
		b.loads[position] *= loadRetention
		if rank < readCount {
			b.loads[position] += float64(max(b.latencies[position], time.Millisecond))
		}
	}
	return slices.AppendSeq(order, (b.set.AllPositions() &^ sources).Positions())
}

func (b *balancer) recordReport(report message.SourceReport) {
	for position := range (report.Incomplete & b.set.AllPositions()).Positions() {
		b.set.Health[position].RecordMissingShard()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for position, latency := range report.Latencies {
		b.latencies[position] = cmp.Or(latency, b.latencies[position])
	}
}

// selectDecoder returns the next of the sources in turn. Preferring those with the fewest batches was slower,
// also beside a slow decoder; see journal/expected-delay.md.
func (b *balancer) selectDecoder() (decoder int, found bool) {
	candidates := b.findSources() & findResponsivePeers(b.set)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for step := range b.set.DiskCount {
		if position := (b.lastDecoder + 1 + step) % b.set.DiskCount; candidates.Has(position) {
			b.lastDecoder = position
			return position, true
		}
	}
	return 0, false
}
