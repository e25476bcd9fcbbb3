package catchup

import (
	"context"

	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

const (
	// A peer may read a whole page of its log and find no change. That work is paced too. A cursor
	// that moves by more than maxPageBytes has skipped compacted segments, which cost nothing.
	logBytesPerLookup = 2 << 10
	maxPageBytes      = 4 << 20
	// maxWriteCredit is about a second of the fastest ingest.
	maxWriteCredit = 1 << 15
)

// applyChanges copies the reported revisions that this disk lacks, then advances the cursors.
func (f *Follower) applyChanges(ctx context.Context, pages map[int]pollReply) error {
	var changes []revisioned.Change
	for position := range f.set.DiskCount {
		changes = append(changes, pages[position].changes...)
	}
	lackingKeys, presentCount, err := f.copier.findLackingKeys(changes, f.held)
	if err != nil {
		return err
	}
	f.sampleLogs(pages, len(lackingKeys))
	if err := f.copyChangedKeys(ctx, pages, lackingKeys, presentCount); err != nil {
		return err
	}
	for position, page := range pages {
		f.cursors[position] = page.next
		if page.isReset && !f.gaps.Has(position) {
			f.gapStarts[position] = page.findGapStart()
		}
		if page.isReset {
			f.gaps |= diskset.MaskOf(position)
			f.comparison.gaps &^= diskset.MaskOf(position)
		}
	}
	return nil
}

// copyChangedKeys paces only a backlog. The few writes that a disk misses in normal operation must
// not wait behind the rebuild of another disk of the server.
func (f *Follower) copyChangedKeys(ctx context.Context, pages map[int]pollReply, keys []string, skippedCount int) error {
	hasBacklog := false
	for position, page := range pages {
		if page.hasMore && !page.isReset {
			hasBacklog = true
			scannedBytes := subtractOrZero(page.next.Position, f.cursors[position].Position+page.skippedBytes)
			skippedCount = max(skippedCount, int(min(scannedBytes, maxPageBytes)/logBytesPerLookup))
		}
	}
	if !hasBacklog {
		return f.copier.repairKeys(ctx, keys, copyMissing)
	}
	copier := f.copier.newPacedCopier()
	copier.isUnpaced = f.spendWriteCredit(len(keys) + skippedCount/lookupsPerCopy)
	copier.startCopies(ctx, keys, skippedCount)
	return copier.wait()
}

// spendWriteCredit reports whether the disk has accepted a write for each of copyCount copies since its
// last paced page. A backlog is thus copied at least as fast as writes arrive, and no ingest can outrun it.
func (f *Follower) spendWriteCredit(copyCount int) bool {
	f.writeCredit = min(f.writeCredit+int(f.source.missed.acceptedCount.Swap(0)), maxWriteCredit)
	if f.writeCredit < copyCount {
		f.writeCredit = 0
		return false
	}
	f.writeCredit -= copyCount
	return true
}
