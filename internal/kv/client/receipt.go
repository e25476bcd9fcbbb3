package client

import (
	"context"

	"github.com/zeebo/xxh3"

	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// WriteTracker lets another gateway resolve a ClientWrite. The write's Confirm step must
// store GetReceipt durably, because the write is sent under that receipt next.
type WriteTracker struct {
	client   *Client
	pending  *pendingWrites
	identity forward.Identity
	ticket   protocol.Ticket
}

// TrackWrite returns the WriteRules.Tracker of one write of key. The caller must call End.
func (c *Client) TrackWrite(key record.Key) *WriteTracker {
	pending := c.pending.Load()
	// The hash omits the set, so that a write still finds those that began before its slot moved.
	return &WriteTracker{client: c, pending: pending, identity: pending.begin(xxh3.HashString(key.Name))}
}

// GetReceipt describes the attempt that is being confirmed. No earlier attempt has applied.
func (t *WriteTracker) GetReceipt() record.Receipt {
	return record.Receipt{RequestID: t.identity.RequestID, Ticket: t.ticket}
}

// End lets holders drop the write from its key's request list, unless isReceiptNeeded.
func (t *WriteTracker) End(isReceiptNeeded bool) {
	if hasReceipt := t.ticket != (protocol.Ticket{}); hasReceipt && isReceiptNeeded {
		// A write that never ends keeps all later ones of its origin listed, so the gateway takes a new origin, as at a restart.
		t.client.pending.CompareAndSwap(t.pending, newPendingWrites())
		return
	}
	t.pending.end(t.identity.RequestID)
}

// ResolveReceipt fences the write of key that receipt describes, and returns its outcome.
// That is protocol.Unknown if the key's request list no longer covers the receipt.
func (c *Client) ResolveReceipt(ctx context.Context, key record.Key, receipt record.Receipt) (protocol.Outcome, record.Result, error) {
	route := c.newRoute(key)
	reply := route.call(ctx, &forward.Request{Kind: forward.Resolve, Identity: forward.Identity{RequestID: receipt.RequestID}, Ticket: receipt.Ticket})
	return reply.Outcome, reply.Result, reply.Err
}

// getTracker accepts a nil receiver.
func (w *ClientWrite) getTracker() *WriteTracker {
	if w == nil {
		return nil
	}
	return w.Tracker
}
