package transport

import (
	"context"
	"net"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/resolver"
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

// dialPeer prefers the address that peer has announced, because it is more recent than the
// configuration with which this process started.
func (t *Transport) dialPeer(peer *peerState) (net.Conn, error) {
	configured := t.options.Addresses[peer.index]
	if announced := peer.announcedAddress.Load(); announced != nil && *announced != configured {
		if conn, err := t.dial(t.ctx, *announced); err == nil {
			return conn, nil
		}
	}
	return t.dial(t.ctx, configured)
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
