package protocol

import (
	"fmt"
	"slices"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

// ticketTokenCount is the number of locks that a set may take between a gateway's latest reply
// and its next write. If it takes more, the write is refused and sent again. Resolving a write
// skips as many tokens, of which there are 2^51.
const ticketTokenCount = 1 << 16

// Ticket is the interval of lock tokens under which a gateway lets a holder apply a write.
//
// The upper bound makes the write apply at most once. If it gets no answer, its gateway has the
// key rewritten under a higher token. Every lock that exists then is fenced, and every later one
// is above the ticket, so a copy of the request that is still on its way can never apply.
type Ticket struct{ MinToken, MaxToken uint64 }

// NewOpenTicket returns a ticket that needs no round trip. It lets the holder
// use the lock that it has, or take one, given the gateway's highestToken.
func NewOpenTicket(minToken, highestToken uint64) Ticket {
	return Ticket{MinToken: minToken, MaxToken: max(minToken, highestToken) + ticketTokenCount*diskset.TokenStep}
}

// IsEmpty reports whether t authorizes no token, because that of its write's predecessor is below MinToken.
func (t Ticket) IsEmpty() bool { return t.MinToken > t.MaxToken }

// NewExactTicket returns a ticket for one lock.
func NewExactTicket(token uint64) Ticket { return Ticket{MinToken: token, MaxToken: token} }

// Authorizes reports whether the write may apply under a lock with token, which is 0 for a read lock.
func (t Ticket) Authorizes(token uint64) bool {
	return token != 0 && t.MinToken <= token && token <= t.MaxToken
}

// IsTicketExpired reports whether a write has reached its holder too late. Both times are by the
// holder's clock. Linearizability does not depend on this rule, since an unanswered write may apply at
// any time. It bounds how late that is if the client or the gateway has left without resolving the write.
func IsTicketExpired(expiresAt, now time.Duration) bool { return now > expiresAt }

// Predecessor is the revision that a key had under a write lock. Every later write of the key has at least that Token.
type Predecessor struct {
	Revision revisioned.Revision
	Token    uint64
}

// MayReplace reports whether a write that is limited to predecessor may replace current.
//
// A key without a record may have been written, deleted and purged since. Purged tombstones
// have tokens below purgeEpoch, so that is excluded unless the epoch has passed the predecessor's token.
func MayReplace(predecessor Predecessor, current revisioned.Revision, purgeEpoch uint64) bool {
	if current.IsZero() {
		return purgeEpoch <= predecessor.Token
	}
	return current == predecessor.Revision
}

// RequestID identifies one write of a client.
type RequestID struct {
	Origin   uint64 // random for each gateway process
	Sequence uint64
}

// RequestList is stored with each revision. It holds every request that was applied to
// the key under FirstToken or a later token, and for which its gateway still waits.
type RequestList struct {
	FirstToken uint64
	IDs        []RequestID
}

// Outcome is what is known about the effect of a write.
type Outcome uint8

const (
	// NotApplied means that the write has had no effect and never will.
	NotApplied Outcome = iota
	// Applied means that the write is committed.
	Applied
	// Unknown means that the write may have applied, or may still apply.
	Unknown
)

// ResolveOutcome decides whether the write id was applied under ticket, from the
// request list of a committed revision whose token is above the ticket.
//
// That revision supersedes all that the write can be part of, and inherits the list of the one
// that it continues. The absence of id is proof only if the list covers the whole ticket. A purge
// discards the list together with its tombstone, and a list that has grown too long is emptied.
func ResolveOutcome(id RequestID, ticket Ticket, committed revisioned.Revision, list RequestList) Outcome {
	if committed.Token <= ticket.MaxToken {
		panic(fmt.Sprintf("resolve from revision=%v, expected a token above %d", committed, ticket.MaxToken))
	}
	switch {
	case slices.Contains(list.IDs, id):
		return Applied
	case list.FirstToken <= ticket.MinToken:
		return NotApplied
	}
	return Unknown
}
