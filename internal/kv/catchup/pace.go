package catchup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"skerry/internal/kv/message"
)

// These are the numbers of keys that cost as much as one copied key.
const (
	// lookupsPerCopy counts keys that are looked up or listed.
	lookupsPerCopy = 8
	// DigestsPerCopy counts keys that are compared by their digests.
	DigestsPerCopy = 128
)

// copyConcurrency lets a copy keep its paced rate when a batch takes several hundred milliseconds.
const copyConcurrency = 8

// Pacer limits the rate of the catch-up or rebuild of a set's local disk.
type Pacer interface {
	// AdmitRecords waits until a batch may be copied, and returns its size, at most maxCount.
	AdmitRecords(ctx context.Context, set, maxCount int) int
	// AdmitBulkRecords is AdmitRecords for a copy in log order that asks only the sources of the shards.
	AdmitBulkRecords(ctx context.Context, set, maxCount int) int
	// RunStep calls work, and then pauses in proportion to its cost.
	RunStep(ctx context.Context, set int, work func())
}

// RunStep paces a scan of the disk's index, unless the set needs the disk's vote.
func (c *Copier) RunStep(ctx context.Context, work func()) {
	if c.isUrgent.Load() {
		work()
	} else {
		c.pacer.RunStep(ctx, c.set.Index, work)
	}
}

func (c *Copier) admitRecords(ctx context.Context, maxCount int) int {
	if c.isUrgent.Load() {
		return maxCount
	}
	return c.pacer.AdmitRecords(ctx, c.set.Index, maxCount)
}

// admitScan waits until a page of keys may be scanned, and returns its size.
func (c *Copier) admitScan(ctx context.Context) (keyCount int) {
	return lookupsPerCopy * c.admitRecords(ctx, message.MaxScanKeyCount/lookupsPerCopy)
}

// pacedCopier copies a backlog at the rate that the pacer admits, in overlapping batches.
type pacedCopier struct {
	copier    *Copier
	copies    errgroup.Group
	isUnpaced bool
}

func (c *Copier) newPacedCopier() *pacedCopier {
	p := &pacedCopier{copier: c}
	p.copies.SetLimit(copyConcurrency)
	return p
}

// startCopies returns once the last batch of keys has started. skippedCount is the
// number of keys that the caller examined and found present.
func (p *pacedCopier) startCopies(ctx context.Context, keys []string, skippedCount int) {
	c := p.copier
	if skippedCount >= lookupsPerCopy {
		p.admitRecords(ctx, skippedCount/lookupsPerCopy)
	}
	for len(keys) > 0 {
		batch := keys[:p.admitRecords(ctx, min(len(keys), comparePageSize))]
		keys = keys[len(batch):]
		p.copies.Go(func() error { return c.repairKeys(ctx, batch, copyMissing) })
	}
}

// startBulkCopies is startCopies for Copier.copyMarkedRevisions.
func (p *pacedCopier) startBulkCopies(ctx context.Context, keys []*message.ScannedKey, found *sources) {
	c := p.copier
	for len(keys) > 0 {
		batch := keys[:c.pacer.AdmitBulkRecords(ctx, c.set.Index, len(keys))]
		keys = keys[len(batch):]
		p.copies.Go(func() error { return c.copyMarkedRevisions(ctx, batch, found) })
	}
}

func (p *pacedCopier) admitRecords(ctx context.Context, maxCount int) int {
	if p.isUnpaced {
		return maxCount
	}
	return p.copier.admitRecords(ctx, maxCount)
}

func (p *pacedCopier) wait() error { return p.copies.Wait() }
