package repair

import (
	"context"
	"time"

	"skerry/internal/base/clock"
)

const (
	// inspectionTimeout bounds the delay that one slow disk adds to the cluster's status.
	inspectionTimeout      = time.Second
	inspectionPollInterval = 2 * time.Millisecond
)

// AwaitInspection makes GetStatus cover the records that the disk held before the call: it is not
// complete until they are inspected. A disk can receive the record of a large object although it missed the shard.
func (b *Rebuilder) AwaitInspection(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	// The running step may have read its page before those records arrived.
	nextStep := b.stepCount.Load() + 1
	b.Wakeup.Send()
	for clock.Sleep(ctx, inspectionPollInterval) {
		if status := b.GetStatus(); !status.IsComplete || status.completeStep >= nextStep {
			break
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requiredStep = max(b.requiredStep, nextStep)
}
