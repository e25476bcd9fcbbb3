package admission

import (
	"context"

	"skerry/internal/base/fair"
)

// A batch is a request that writes many keys, as DeleteObjects does. It is admitted or refused as a whole, because
// clients do not retry the errors of single keys. Each key is then a step, which waits its turn like a request.
const (
	// maxBatchKeys bounds the keys of the admitted batches. With more, all would advance too slowly for their timeouts.
	maxBatchKeys = 4000
	// maxBatchStepsPerSet bounds one server's running steps in one set. A step uses the processors of
	// every server of the set, and this server's scheduling delay does not show their load.
	maxBatchStepsPerSet = 32
	// batchStepWeight is the number of slots that a step holds. A write sends about four times the messages of a typical request.
	batchStepWeight = 4
	// Running and queued steps take at most 1/batchSlotDivisor of the slots. Nothing refuses a
	// step, so more of them would form a backlog that gets their owner's small requests refused.
	batchSlotDivisor = 2
)

// AdmitBatch exchanges the ticket's slot for the permission to call RunBatchStep keyCount times.
func (t *Ticket) AdmitBatch(ctx context.Context, keyCount int) (err error) {
	t.slot.Release()
	t.batchKeys, err = t.controller.batchKeys.Acquire(ctx, int64(keyCount))
	return err
}

// RunBatchStep runs a step of an admitted batch that writes to set, unless ctx ends first.
func (c *Controller) RunBatchStep(ctx context.Context, set int, step func(context.Context) error) error {
	// The set comes first, so that the steps that wait for a slow set hold no slot.
	setPermit, err := c.getSetQueues(set).batchSteps.AcquireAdmitted(ctx, 1)
	if err != nil {
		return err
	}
	defer setPermit.Release()
	share, err := c.processors.batchSlots.AcquireAdmitted(ctx, batchStepWeight)
	if err != nil {
		return err
	}
	defer share.Release()
	c.processors.scheduleSample()
	slots, err := c.processors.slots.AcquireAdmitted(ctx, batchStepWeight)
	if err != nil {
		return err
	}
	slots.Attach(share)
	defer slots.Release()
	return step(fair.WithPermit(ctx, slots))
}
