package client

import (
	"context"
	"errors"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/record"
)

// Order sorts the applied writes of one key, by Revision and then by Rank. The write
// that has left the key's state has the highest. Writes that no read can have observed may have equal ones.
type Order struct {
	Revision revisioned.Revision
	Rank     uint64
}

// GetOrder returns the Order of the latest attempt of w that has applied. It accepts a nil receiver.
func (w *ClientWrite) GetOrder() (order Order) {
	if w != nil {
		order = w.order
	}
	return order
}

// setOrder accepts a nil receiver.
func (w *ClientWrite) setOrder(order Order) {
	if w != nil {
		w.order = order
	}
}

// GetCurrentOrder returns the Order of the write that has left current, or a higher one if the key was rewritten since.
func GetCurrentOrder(current *record.Value) Order {
	return Order{Revision: current.Revision, Rank: current.Version.ID.Sequence + 1}
}

// GetLowestOrder returns an Order that is no higher than that of the write that has added the version id.
func GetLowestOrder(id record.VersionID) Order {
	return Order{Revision: revisioned.Revision{Token: id.Token}, Rank: id.Sequence + 1}
}

// findOrder takes the reply to an applied write. If that was resolved, the reply has a later revision, which may follow
// further writes. Unless the key still has the write's result, only a lower bound is then known.
func findOrder(request *forward.Request, reply *forward.Reply, wasResolved bool) Order {
	write, current, added := request.Write, &reply.Value, reply.Result.Version.ID
	// Meta is no evidence, because a change of tags or a move may have followed.
	isCurrent := added == current.Version.ID && write.ETag == current.ETag
	switch {
	case isCurrent:
		return GetCurrentOrder(current)
	case wasResolved && added.IsZero():
		return Order{Revision: revisioned.Revision{Token: request.Ticket.MinToken}}
	case wasResolved:
		return GetLowestOrder(added)
	case added.IsZero():
		return Order{Revision: current.Revision}
	}
	return Order{Revision: current.Revision, Rank: added.Sequence + 1}
}

// GetLatest is Get without Data, and also returns a tombstone. The value is zero if the key has no record.
func (c *Client) GetLatest(ctx context.Context, key record.Key) (value record.Value, exists bool, err error) {
	route := c.newRoute(key)
	reply := route.call(ctx, &forward.Request{Kind: forward.Read})
	if errors.Is(reply.Err, record.ErrNotFound) {
		return reply.Value, false, nil
	}
	return reply.Value, reply.Err == nil, reply.Err
}
