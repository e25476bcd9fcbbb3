package record

import (
	"skerry/internal/base/wire"
	"skerry/internal/kv/protocol"
)

// Receipt is what a gateway needs to resolve a write that another one may have sent. The zero value denotes none.
type Receipt struct {
	RequestID protocol.RequestID
	Ticket    protocol.Ticket
}

// IsZero reports whether r denotes no write.
func (r Receipt) IsZero() bool { return r == Receipt{} }

// Append appends the encoding of r to b.
func (r Receipt) Append(b []byte) []byte {
	b = AppendRequestID(b, r.RequestID)
	return wire.AppendUvarint(wire.AppendUvarint(b, r.Ticket.MinToken), r.Ticket.MaxToken)
}

// ReadReceipt decodes a value written by Receipt.Append.
func ReadReceipt(d *wire.Decoder) Receipt {
	return Receipt{RequestID: ReadRequestID(d), Ticket: protocol.Ticket{MinToken: d.Uvarint(), MaxToken: d.Uvarint()}}
}
