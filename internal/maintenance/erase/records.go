package erase

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/repair"
)

const (
	recordPageSize = 16 << 10
	// maxUnsettledCount is the number of records that share one settleDelay.
	maxUnsettledCount = 1024
	// settleDelay exceeds the time in which a write reaches every responsive disk with its mark, and an idle head stores its entries.
	settleDelay         = 2 * time.Second
	maxRecoveryAttempts = 3
)

// settleRecords has the unsettled records under prefixes committed again. Until its successor is marked, a disk
// keeps a revision as live, and so it does the row of a removed version until the head has stored its entries.
func (e *Eraser) settleRecords(ctx context.Context, prefixes []string, addProgress func(recordCount int64)) error {
	newestByName, failureCount := map[string]revisioned.Revision{}, 0
	for _, prefix := range prefixes {
		for start, hasMore := prefix, true; hasMore; hasMore = start != "" && strings.HasPrefix(start, prefix) {
			step, recordCount := e.BeginStep(ctx), int64(0)
			var err error
			start, err = e.Store.ScanPage(start, recordPageSize, func(name string, revisions []revisioned.Record) bool {
				if !strings.HasPrefix(name, prefix) {
					return false
				}
				recordCount++
				if repair.IsUnsettled(revisions) && !e.IsForeign(name) {
					newestByName[strings.Clone(name)] = revisions[len(revisions)-1].Revision
				}
				return len(newestByName) < maxUnsettledCount
			})
			addProgress(recordCount)
			step.Throttle()
			if len(newestByName) >= maxUnsettledCount {
				failureCount += e.recoverRecords(ctx, newestByName)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
	}
	if failureCount += e.recoverRecords(ctx, newestByName); failureCount > 0 {
		return fmt.Errorf("recordCount=%d have an undecided write, and keep their previous content", failureCount)
	}
	return ctx.Err()
}

// recoverRecords empties newestByName, and returns how many of its revisions remain unsettled.
func (e *Eraser) recoverRecords(ctx context.Context, newestByName map[string]revisioned.Revision) (failureCount int) {
	defer clear(newestByName)
	for attemptCount := 0; len(newestByName) > 0 && clock.Sleep(ctx, settleDelay); attemptCount++ {
		maps.DeleteFunc(newestByName, e.hasSettled)
		if attemptCount == maxRecoveryAttempts {
			break
		}
		e.repairer.RecoverRecords(ctx, slices.Sorted(maps.Keys(newestByName)))
	}
	return len(newestByName)
}

// hasSettled reports whether the record of name is settled, or has dropped revision for a later one.
func (e *Eraser) hasSettled(name string, revision revisioned.Revision) bool {
	revisions, err := e.Store.Get(name)
	return err == nil && (!repair.IsUnsettled(revisions) || revisions[0].Revision.Compare(revision) > 0)
}
