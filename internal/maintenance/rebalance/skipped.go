package rebalance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
)

// maxSkippedCount bounds the memory of a skipList, and the duration of a retry.
const maxSkippedCount = 4096

// skipList holds the records that a pass could not move. Their move stays incomplete, so the source
// keeps them and heals them, until they can be read or a client replaces or deletes them.
type skipList struct {
	failures map[string]error // by record name
	// hasOverflow means that failures lacks some records, so that the pass must be repeated.
	hasOverflow bool
	// lastRetryTime is zero unless a retry has left failures.
	lastRetryTime time.Time
}

func (s *skipList) isEmpty() bool { return len(s.failures) == 0 && !s.hasOverflow }

func (s *skipList) hasName(name string) bool { return s.failures[name] != nil }

func (s *skipList) addFailure(name string, err error) {
	if len(s.failures) >= maxSkippedCount {
		s.hasOverflow = true
		return
	}
	if s.failures == nil {
		s.failures = map[string]error{}
	}
	s.failures[name] = err
}

// isBlocked reports whether only records that keep failing remain. The source's next move then starts.
func (p *importPass) isBlocked() bool { return !p.skipped.lastRetryTime.IsZero() }

// retrySkipped follows the last window.
func (p *importPass) retrySkipped(ctx context.Context) error {
	previous := p.skipped
	p.skipped = skipList{hasOverflow: previous.hasOverflow}
	err := p.importEntries(ctx, slices.Sorted(maps.Keys(previous.failures)), false)
	switch {
	case err != nil:
		p.skipped = previous
	case len(p.skipped.failures) > 0:
		p.skipped.lastRetryTime = time.Now()
	case p.skipped.hasOverflow:
		p.skipped = skipList{}
		p.startWindow(string(p.cursor.GetNextName()))
	}
	if movedCount := len(previous.failures) - len(p.skipped.failures); movedCount > 0 {
		p.progress.addCopies(p.move.Number, movedCount, 0)
	}
	return err
}

// reportResult is progressTracker.setCause, and also lists the skipped records.
func (p *importPass) reportResult(cause error) {
	listed := heal.ListFailedObjects(p.skipped.failures)
	p.progress.updateMove(p.move.Number, func(progress *health.MoveProgress) {
		progress.SkippedCount = len(p.skipped.failures)
		progress.Skipped = listed
	})
	if cause == nil && p.isBlocked() {
		cause = fmt.Errorf("objects that cannot be copied and are retried: %d; the first is bucket=%q, key=%q: %s",
			len(p.skipped.failures), listed[0].Bucket, listed[0].Key, listed[0].Reason)
	}
	p.progress.setCause(p.move.Number, cause)
}
