package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/resolver"
	"skerry/internal/cluster/topology"
)

const (
	// dialTimeout is short because TCP's own retransmissions back off: a new attempt reaches a
	// recovered host sooner. It does not include name resolution.
	dialTimeout = time.Second
	// announcementInterval leaves a peer that knows this server's address the time to dial it.
	announcementInterval = 10 * redialInterval
)

// newDialFunc adds name resolution and dialTimeout to options.Dial.
func newDialFunc(lifetime context.Context, options Options) resolver.DialFunc {
	dial := resolver.LimitDial(options.Dial, dialTimeout)
	if options.LookupHost == nil {
		return dial
	}
	return resolver.NewCache(lifetime, options.LookupHost).WrapDial(dial)
}

var errRetired = errors.New("the server was removed from the cluster")

// listAddresses returns the addresses of peer, the most recent first. The configured one serves when
// all servers move at once, so that none can announce or publish its address.
func (t *Transport) listAddresses(peer *peerState) []string {
	var addresses []string
	if announced := peer.announcedAddress.Load(); announced != nil {
		addresses = append(addresses, *announced)
	}
	server := peer.server.Load()
	if server.State == topology.Retired {
		// Its address may be reassigned, so it is dialed only once for each announcement.
		peer.announcedAddress.Store(nil)
		return addresses
	}
	addresses = append(addresses, server.PeerAddress)
	if peer.index < len(t.options.Addresses) {
		addresses = append(addresses, t.options.Addresses[peer.index])
	}
	return slices.Compact(addresses)
}

// dialPeer connects to the first address of peer that accepts. Each failed handshake moves the start
// of the search, because another program may listen at a former address.
func (t *Transport) dialPeer(peer *peerState) (net.Conn, error) {
	addresses := t.listAddresses(peer)
	lastErr := errRetired
	for offset := range addresses {
		conn, err := t.dial(t.ctx, addresses[(offset+int(peer.failedHandshakeCount.Load()))%len(addresses)])
		if err == nil {
			return conn, nil
		}
		lastErr = err
	}
	return nil, lastErr
}

// announceAddress tells peer this server's address whenever peer, which is the dialing side of the
// pair, stays disconnected. A server can therefore move without a restart of the others.
//
// The announcement is a handshake whose connection is then closed. Keeping it would let both sides
// establish a connection at once, and each replace the other's.
func (t *Transport) announceAddress(peer *peerState) {
	hasLoggedFailure := false
	for clock.Sleep(t.ctx, announcementInterval) {
		if peer.session.Load() != nil {
			hasLoggedFailure = false
			continue
		}
		conn, err := t.dialPeer(peer)
		if err != nil {
			peer.recordError(err)
			continue
		}
		if _, err := t.performHandshake(conn, peer.index); err != nil {
			t.reportHandshakeFailure(peer, err, hasLoggedFailure)
			hasLoggedFailure = true
		}
		_ = conn.Close() // fails only if the handshake has closed it
	}
}
