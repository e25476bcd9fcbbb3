package client

import (
	"cmp"
	"context"

	"skerry/internal/base/fair"
)

const (
	// scanBytesPerEntry estimates all copies of an entry with large metadata: in the replies
	// of several disks, on their servers and on this one, and decoded.
	scanBytesPerEntry = 32 << 10
	// minScanBytes admits 4 scans of 1,000 entries.
	minScanBytes     = 128 << 20
	defaultScanBytes = 2 << 30
)

// newScanBudget returns the semaphore of the scans in progress. Its reserve keeps the
// scans of one owner, which may wait for slow disks, from excluding those of another.
func newScanBudget(limitBytes int64) *fair.Semaphore {
	limitBytes = max(cmp.Or(limitBytes, defaultScanBytes), minScanBytes)
	return fair.NewSemaphore(fair.SemaphoreOptions{Limit: limitBytes, Reserve: limitBytes / 4, MaxCredit: limitBytes})
}

// admitScan waits until the replies to a scan of entryLimit entries fit the budget. It charges the largest
// entries, because their size is unknown before they arrive. A wait for an outage releases the permit.
func (c *Client) admitScan(ctx context.Context, entryLimit int) (context.Context, *fair.Permit, error) {
	permit, err := c.scanBudget.AcquireAdmitted(ctx, int64(entryLimit+1)*scanBytesPerEntry)
	return fair.WithStepPermit(ctx, permit), permit, err
}

// hasWaitingScans reports whether the budget is exhausted.
func (c *Client) hasWaitingScans() bool { return c.scanBudget.GetOccupancy().QueuedCount > 0 }
