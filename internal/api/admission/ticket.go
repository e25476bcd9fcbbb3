package admission

import "context"

// Ticket is what one request holds. Each method that acquires something first releases what
// the ticket held before, which rules out deadlock. A Ticket is not safe for concurrent use.
type Ticket struct {
	controller *Controller
	permit     permit
	transfer   *Transfer // holds the permit of a streamed upload or download instead
}

// NewTicket returns a ticket that holds nothing.
func (c *Controller) NewTicket() Ticket { return Ticket{controller: c} }

// AdmitRequest waits until a small request may execute.
func (t *Ticket) AdmitRequest(ctx context.Context) error {
	if err := t.enterGate(ctx, t.controller.requests, 1); err != nil {
		return err
	}
	if err := t.controller.cpu.acquire(ctx); err != nil {
		return err
	}
	t.permit.cpu = t.controller.cpu
	return nil
}

// AdmitAnonymous waits until a request may do work before its authentication.
func (t *Ticket) AdmitAnonymous(ctx context.Context) error {
	return t.enterGate(ctx, t.controller.anonymous, 1)
}

// ReserveBuffers waits for byteCount bytes of pool.
func (t *Ticket) ReserveBuffers(ctx context.Context, pool Pool, byteCount int64) error {
	return t.enterGate(ctx, t.controller.pools[pool], byteCount)
}

// StartTransfer is ReserveBuffers for a body that is streamed at the rate of the client.
func (t *Ticket) StartTransfer(ctx context.Context, pool Pool, byteCount int64) (*Transfer, error) {
	t.Release()
	acquired, err := t.controller.pools[pool].acquire(ctx, byteCount)
	if err != nil {
		return nil, err
	}
	t.transfer = &Transfer{}
	t.transfer.holdPermit(acquired)
	return t.transfer, nil
}

func (t *Ticket) enterGate(ctx context.Context, g *gate, weight int64) (err error) {
	t.Release()
	t.permit, err = g.acquire(ctx, weight)
	return err
}

// Release returns what the ticket holds, if anything.
func (t *Ticket) Release() {
	t.permit.release()
	if t.transfer != nil {
		t.transfer.finish()
		t.transfer = nil
	}
}
