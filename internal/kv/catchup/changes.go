package catchup

import (
	"context"

	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

const (
	// A peer may read a whole page of its log and find no change. That work is paced too. A cursor
	// that moves by more than maxPageBytes has skipped compacted segments, which cost nothing.
	logBytesPerComparison = 2 << 10
	maxPageBytes          = 4 << 20
)

// applyChanges copies the reported revisions that this disk lacks, then advances the cursors.
func (f *Follower) applyChanges(ctx context.Context, pages map[int]pollReply) error {
	lackingKeys, changedCount, err := f.findLackingKeys(pages)
	if err != nil {
		return err
	}
	f.sampleLogs(pages, len(lackingKeys))
	if err := f.copyChangedKeys(ctx, pages, lackingKeys, changedCount-len(lackingKeys)); err != nil {
		return err
	}
	for position, page := range pages {
		f.cursors[position] = page.next
		if page.isReset {
			f.gaps |= diskset.MaskOf(position)
			f.comparison.gaps &^= diskset.MaskOf(position)
		}
	}
	return nil
}

// findLackingKeys returns the keys in log order, and the number of distinct keys in pages.
func (f *Follower) findLackingKeys(pages map[int]pollReply) (lackingKeys []string, changedCount int, err error) {
	revisionsByKey := map[string]map[revisioned.Revision]revisioned.Flags{}
	var changedKeys []string
	for position := range f.set.DiskCount {
		for _, change := range pages[position].changes {
			if revisionsByKey[change.Key] == nil {
				revisionsByKey[change.Key] = map[revisioned.Revision]revisioned.Flags{}
				changedKeys = append(changedKeys, change.Key)
			}
			revisionsByKey[change.Key][change.Revision] |= change.Flags
		}
	}
	for _, key := range changedKeys {
		records, err := f.store.Get(key)
		if err != nil {
			return nil, 0, err
		}
		for revision, flags := range revisionsByKey[key] {
			if !coversRevision(records, revision, flags&revisioned.Marked) {
				lackingKeys = append(lackingKeys, key)
				break
			}
		}
	}
	return lackingKeys, len(changedKeys), nil
}

// copyChangedKeys paces only a backlog. The few writes that a disk misses in normal operation must
// not wait behind the rebuild of another disk of the server.
func (f *Follower) copyChangedKeys(ctx context.Context, pages map[int]pollReply, keys []string, skippedCount int) error {
	hasBacklog := false
	for position, page := range pages {
		if page.hasMore && !page.isReset {
			hasBacklog = true
			scannedBytes := subtractOrZero(page.next.Position, f.cursors[position].Position)
			skippedCount = max(skippedCount, int(min(scannedBytes, maxPageBytes)/logBytesPerComparison))
		}
	}
	if !hasBacklog {
		return f.copier.repairKeys(ctx, keys, copyMissing)
	}
	copier := f.copier.newPacedCopier()
	copier.startCopies(ctx, keys, skippedCount)
	return copier.wait()
}
