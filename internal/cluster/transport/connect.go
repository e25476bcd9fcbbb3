package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
)

const (
	// redialInterval is constant because a refused connection costs little and a
	// restarted server is unusable until its peers have dialed it.
	redialInterval = 50 * time.Millisecond
	// maxHandshakeBackoff limits the interval after repeated handshake failures.
	maxHandshakeBackoff = time.Second
	// maxHandshakeCount bounds the memory held by unauthenticated connections.
	maxHandshakeCount = 1024
	// rejectionLogInterval rate-limits the log of failed incoming handshakes.
	rejectionLogInterval = time.Minute
)

// maintainConnection dials peer whenever it is disconnected, until Close.
func (t *Transport) maintainConnection(peer *peerState) {
	backoff := clock.Backoff{Min: redialInterval, Max: maxHandshakeBackoff}
	hasLoggedFailure := false
	for delay := time.Duration(0); clock.Sleep(t.ctx, delay); {
		delay = redialInterval
		conn, err := t.dialPeer(peer)
		if err != nil {
			peer.recordError(err)
			continue
		}
		secured, err := t.performHandshake(conn, peer.index)
		if err != nil {
			t.reportHandshakeFailure(peer, err, hasLoggedFailure)
			hasLoggedFailure = true
			// A timeout has already waited, and the peer may resume at any moment.
			if !errors.Is(err, context.DeadlineExceeded) {
				delay = backoff.NextDelay()
			}
			continue
		}
		backoff.Reset()
		hasLoggedFailure = false
		t.serveConnection(secured)
	}
}

func (t *Transport) reportHandshakeFailure(peer *peerState, err error, isRepeated bool) {
	// Another program may have taken over the announced address. If not, the peer announces it again.
	peer.announcedAddress.Store(nil)
	peer.failedHandshakeCount.Add(1)
	peer.recordError(err)
	if !isRepeated && t.ctx.Err() == nil {
		t.options.Logger.Warn("peer handshake failed", "peer", peer.index, "error", err)
	}
}

func (t *Transport) acceptConnections() {
	handshakeSlots := make(chan struct{}, maxHandshakeCount)
	var nextLogTime atomic.Int64
	logFailure := func(address net.Addr, err error) {
		now, next := t.clock.now(), nextLogTime.Load()
		if t.ctx.Err() == nil && int64(now) >= next && nextLogTime.CompareAndSwap(next, int64(now+rejectionLogInterval)) {
			t.options.Logger.Warn("incoming peer connection failed", "address", address.String(), "error", err)
		}
	}
	for {
		conn, err := t.options.Listener.Accept()
		if err != nil {
			logFailure(t.options.Listener.Addr(), err)
			if errors.Is(err, net.ErrClosed) || !clock.Sleep(t.ctx, redialInterval) {
				return
			}
			continue
		}
		handshakeSlots <- struct{}{}
		t.goroutines.Go(func() {
			secured, err := t.performHandshake(conn, unknownPeer)
			<-handshakeSlots
			switch {
			case errors.Is(err, errNoData):
			case err != nil:
				logFailure(conn.RemoteAddr(), err)
			case secured.isAnnouncement:
				_ = conn.Close()
			default:
				t.serveConnection(secured)
			}
		})
	}
}

// serveConnection runs a session over conn and returns when it has ended.
func (t *Transport) serveConnection(conn *securedConn) {
	peer := t.getPeer(conn.peer)
	s := newSession(t, peer)
	s.conn = conn
	s.protocol = conn.protocol
	s.health = t.health.NewConnection(conn.peer, healthLink{s})
	s.sender = newSender(s, conn.tls, conn.socket)
	conn.socket.startBuffering(s.sender)
	t.goroutines.Go(s.sender.runWriter)
	t.goroutines.Go(func() {
		<-s.ctx.Done()
		_ = conn.socket.Close() // interrupts the read loop and the writer goroutine
	})

	peer.attachSession(s)
	s.informIfOutdated()
	if peer.connectCount.Load() > 1 {
		t.options.Logger.Info("peer reconnected", "peer", peer.index)
	}
	s.close(s.readMessages(newFrameDecoder(conn.tls, &peer.receivedBytes)))
	peer.detachSession(s, context.Cause(s.ctx))
	s.calls.close()
	if t.ctx.Err() == nil {
		t.options.Logger.Warn("peer disconnected", "peer", peer.index, "error", context.Cause(s.ctx))
	}
}
