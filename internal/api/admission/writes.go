package admission

import (
	"context"

	"skerry/internal/cluster/credit"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// A small write goes to every disk of its set, and each commit takes all writes that have arrived. One owner's
// bytes therefore delay everyone's commits, and no disk can reorder them. They must wait at the gateways.
// See journal/disk-credits.md.
const (
	// writeOverheadBytes is the cost of a write without a body.
	writeOverheadBytes = 4 << 10
	// baseWriteBytes is over ten times what the design load keeps in flight from one gateway to one set.
	baseWriteBytes = 256 << 10
)

// NewWriteWindow returns the credits of a gateway for small writes to set.
func NewWriteWindow(peers *transport.Transport, set *quorum.Set) *credit.Window {
	return credit.NewWindow(credit.WindowOptions{
		Transport: peers, Method: rpc.GrantRecordCredit, Set: set, Disks: set.AllPositions(), QuorumSize: set.WriteQuorum(),
		BaseBytes: baseWriteBytes, FallbackBytes: disk.MaxRecordSupply, MaxWait: maxProcessorWait,
	})
}

// AdmitWrite is AdmitRequest for a request that writes one record with bodySize bytes to set.
func (t *Ticket) AdmitWrite(ctx context.Context, set int, bodySize int64) (_ context.Context, err error) {
	t.Release()
	// The set comes first, so that the writes that wait for a slow set hold no slot.
	var permit credit.Permit
	if window := t.controller.getSetQueues(set).writes; window != nil {
		if permit, err = window.Acquire(ctx, bodySize+writeOverheadBytes); err != nil {
			return ctx, err
		}
	}
	if ctx, err = t.AdmitRequest(ctx); err != nil {
		permit.Release()
	}
	t.write = permit
	return ctx, err
}

// AddWriteCredits adds the credits of AdmitWrite to a transfer whose body is stored in its record. It fails only if ctx ends.
func (t *Ticket) AddWriteCredits(ctx context.Context, set int, bodySize int64) (err error) {
	if window := t.controller.getSetQueues(set).writes; window != nil {
		t.write, err = window.AcquireAdmitted(ctx, bodySize+writeOverheadBytes)
	}
	return err
}
