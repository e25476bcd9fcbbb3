package quorum

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
)

// Broadcast is an Exchange that sends the same request to every disk and only counts the replies.
type Broadcast []byte

// AppendRequest implements Exchange.
func (r Broadcast) AppendRequest(b []byte, _, _ int) (head, tail []byte) { return b, r }

// ReadReply implements Exchange.
func (Broadcast) ReadReply(int, *wire.Decoder) {}

// IsComplete implements Exchange.
func (Broadcast) IsComplete(diskset.Mask) bool { return true }
