package format

import "fmt"

// Protocol is a version of the messages between servers. Each connection negotiates its own, so
// servers of consecutive releases can work together. A change needs a new Protocol unless every
// older receiver may ignore it.
type Protocol uint32

const (
	// Protocol3 is the first version that can negotiate.
	Protocol3 Protocol = 3
	// Protocol4 adds an errcode.Code to error frames.
	Protocol4 Protocol = 4

	// OldestProtocol and NewestProtocol bound the versions that this binary supports.
	OldestProtocol = Protocol3
	NewestProtocol = Protocol4
)

// NegotiateProtocol returns the highest version that both this binary and a peer support.
func NegotiateProtocol(peerOldest, peerNewest Protocol) (Protocol, error) {
	version := min(NewestProtocol, peerNewest)
	if version < max(OldestProtocol, peerOldest) {
		return 0, fmt.Errorf("peer supports protocol versions %d to %d, and this server %d to %d; upgrade one release at a time",
			peerOldest, peerNewest, OldestProtocol, NewestProtocol)
	}
	return version, nil
}
