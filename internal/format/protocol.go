package format

import "fmt"

// Protocol is a version of the messages between servers. Each connection negotiates its own, so
// servers of consecutive releases can work together. A change needs a new Protocol unless every
// older receiver may ignore it.
type Protocol uint32

const (
	// Protocol5 is the newest version of the release that introduced Version4.
	Protocol5 Protocol = 5
	// Protocol6 is the current version. docs/wire-format.md lists its changes. Every peer has it once the Gate is at Version5.
	Protocol6 Protocol = 6

	// OldestProtocol and NewestProtocol bound the versions that this binary supports.
	OldestProtocol = Protocol5
	NewestProtocol = Protocol6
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
