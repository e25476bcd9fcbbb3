package repair

import (
	"context"
	"time"

	"skerry/internal/base/clock"
)

const (
	// inspectionTimeout may end the wait early, because it hides no loss of redundancy:
	// a commit requires ParityCount spare shards without those that were missed.
	inspectionTimeout      = time.Second
	inspectionPollInterval = 2 * time.Millisecond
)

// AwaitInspection returns once GetStatus covers the records that the disk held before the call.
// A disk can receive the record of a large object although it missed the shard.
func (b *Rebuilder) AwaitInspection(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	runningStep := b.stepCount.Load()
	b.Wakeup.Send()
	for clock.Sleep(ctx, inspectionPollInterval) {
		if status := b.GetStatus(); !status.IsComplete || status.completeStep > runningStep {
			return
		}
	}
}
