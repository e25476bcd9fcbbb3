package transport

import (
	"fmt"
	"net"
	"time"

	"skerry/internal/base/clock"
)

const (
	// livenessTimeout delays a restarted peer only if its old connection was not reset and the
	// health monitor has not noticed the silence yet.
	livenessTimeout      = 500 * time.Millisecond
	livenessPollInterval = 2 * time.Millisecond
	// duplicateReportDuration spans several attempts of a refused process to connect.
	duplicateReportDuration = 5 * maxHandshakeBackoff
)

// checkUniqueProcess refuses a second process with the name of peer while the connected one is
// alive. Otherwise the two would replace each other's connection in a loop.
func (t *Transport) checkUniqueProcess(peer *peerState, processID uint64, address net.Addr) error {
	connected := peer.session.Load()
	if connected == nil || connected.conn.processID == processID || !t.confirmLiveness(connected) {
		return nil
	}
	err := fmt.Errorf("two processes run as server%d: one is connected from %v, and one from %v was refused; stop one of them",
		peer.index, connected.conn.socket.RemoteAddr(), address)
	peer.recordDuplicate(err)
	return err
}

// confirmLiveness reports whether the peer of s answers a message that is sent after the call.
// Input alone is no evidence, because it may have been buffered before the process ended.
func (t *Transport) confirmLiveness(s *session) bool {
	timestamp := max(t.clusterClock.Stalls().Now(), 1)
	s.sender.sendClockSample(requestsClockSample)
	deadline := time.Now().Add(livenessTimeout)
	for t.health.IsResponsive(s.peer.index) && time.Now().Before(deadline) && clock.Sleep(s.ctx, livenessPollInterval) {
		if t.clusterClock.HasEchoed(s.peer.index, timestamp) {
			return true
		}
	}
	return false
}

func (p *peerState) recordDuplicate(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.duplicate = err.Error()
	p.duplicateTime = time.Now()
}
