package admission

import (
	"context"

	"skerry/internal/base/fair"
)

// A batch is a request that writes many keys, as DeleteObjects does. It is admitted or refused as a whole, because
// clients do not retry the errors of single keys. Its steps then wait their turn like requests. A step is one key, or a bundle of keys in one set.
const (
	// maxBatchKeys bounds the keys of the admitted batches. With more, all would advance too slowly for their timeouts.
	maxBatchKeys = 4000
	// maxBatchStepsPerSet bounds one server's running steps in one set. A step uses the processors of
	// every server of the set, and this server's scheduling delay does not show their load.
	maxBatchStepsPerSet = 32
	// batchStepWeight is the number of slots that a step holds. A write sends about four times the messages of a typical request.
	batchStepWeight = 4
	// keysPerStep keys of a bundle count as one step, because they share their messages and commits.
	keysPerStep = 4
	// maxHardDiskStepKeys fit the credit that needs no grant. Larger steps of all gateways would write a burst
	// that delays the small requests of a hard disk before it can restrict its supply. See journal/bulk-load.md.
	maxHardDiskStepKeys = baseWriteBytes / writeOverheadBytes
	// Running and queued steps take at most 1/batchSlotDivisor of the slots. Nothing refuses a
	// step, so more of them would form a backlog that gets their owner's small requests refused.
	batchSlotDivisor = 2
)

// AdmitBatch exchanges the ticket's slot for the permission to call RunBatchStep for keyCount keys.
func (t *Ticket) AdmitBatch(ctx context.Context, keyCount int) (err error) {
	t.slot.Release()
	t.batchKeys, err = t.controller.batchKeys.Acquire(ctx, int64(keyCount))
	return err
}

// RunBatchStep runs a step of an admitted batch that writes keyCount keys of set, unless ctx ends first.
// It returns fair.ErrOverloaded if the keys must be divided into smaller steps.
func (c *Controller) RunBatchStep(ctx context.Context, set, keyCount int, step func(context.Context) error) error {
	if keyCount > maxHardDiskStepKeys && c.hasHardDisks != nil && c.hasHardDisks() {
		return fair.ErrOverloaded
	}
	// The set comes first, so that the steps that wait for a slow set hold no slot.
	queues, stepCount := c.getSetQueues(set), int64((keyCount+keysPerStep-1)/keysPerStep)
	setPermit, err := queues.batchSteps.AcquireAdmitted(ctx, stepCount)
	if err != nil {
		return err
	}
	defer setPermit.Release()
	if queues.writes != nil {
		// While compaction is behind, several keys could exceed the whole window.
		if keyCount > 1 && queues.writes.GetHoldTime() > 0 {
			return fair.ErrOverloaded
		}
		credits, err := queues.writes.AcquireAdmitted(ctx, int64(keyCount)*writeOverheadBytes)
		if err != nil {
			return err
		}
		defer credits.Release()
	}
	slotCount := max(batchStepWeight, min(stepCount*batchStepWeight, c.processors.minLimit/batchSlotDivisor))
	share, err := c.processors.batchSlots.AcquireAdmitted(ctx, slotCount)
	if err != nil {
		return err
	}
	defer share.Release()
	c.processors.scheduleSample()
	slots, err := c.processors.slots.AcquireAdmitted(ctx, slotCount)
	if err != nil {
		return err
	}
	slots.Attach(share)
	defer slots.Release()
	return step(fair.WithPermit(ctx, slots))
}
