package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"skerry/internal/base/clock"
)

// ErrRestored reports that this process has forgotten what it told a peer. Its disks must not
// vote, and it would reuse version numbers and request IDs, so only a new process can continue.
var ErrRestored = errors.New("this process was restored from a memory snapshot, and must be restarted")

const (
	// continuityTimeout leaves every reachable peer the time to reconnect.
	continuityTimeout      = time.Second
	continuityPollInterval = 2 * time.Millisecond
	// assumedFreezeDuration exceeds the age at which any write expires.
	assumedFreezeDuration = 5 * time.Second
)

// continuityClaim tells a peer what its process is known to have done.
type continuityClaim struct {
	ReceiverProcessID uint64
	// ReceivedCount is the latest clockSample.receivedCount from ReceiverProcessID.
	ReceivedCount uint64
}

// checkContinuity ends a handshake.
//
// A machine that is restored with its memory loses its connections, because their TCP and TLS
// state has moved on. It has to pass this check before it can send or answer anything.
func (t *Transport) checkContinuity(conn io.ReadWriter, peer *peerState) error {
	knownProcessID, latest := peer.clock.getLatest()
	sent := continuityClaim{ReceiverProcessID: knownProcessID, ReceivedCount: latest.receivedCount}
	if err := binary.Write(conn, binary.LittleEndian, sent); err != nil {
		return err
	}
	var received continuityClaim
	if err := binary.Read(conn, binary.LittleEndian, &received); err != nil {
		return err
	}
	switch {
	case received.ReceiverProcessID != t.processID:
		t.awaitContinuity(peer)
	case received.ReceivedCount > peer.clock.getReceivedCount():
		t.cancel(ErrRestored)
	}
	if err := t.Err(); err != nil {
		return err
	}
	// Neither side uses the connection before the other has passed its check.
	passed := []byte{1}
	if _, err := conn.Write(passed); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, passed)
	return err
}

// awaitContinuity waits for another peer's evidence, because restarted has a new process and
// remembers nothing. After the timeout, no reachable server remembers this process either.
//
// Only the echo of a new sample is evidence. A sample that was buffered during a freeze reveals only a part of it.
func (t *Transport) awaitContinuity(restarted *peerState) {
	start := t.stalls.Now()
	hasOtherWitness := false
	for _, peer := range t.listPeers() {
		if peer == restarted || peer.clock.getReceivedCount() == 0 {
			continue
		}
		hasOtherWitness = true
		if s := peer.session.Load(); s != nil {
			s.sender.sendClockSample(requestsClockSample)
		}
	}
	deadline := time.Now().Add(continuityTimeout)
	for hasOtherWitness && t.getConfirmedTime() < start {
		if time.Now().After(deadline) {
			// Nor can any tell whether it was frozen, so it must assume that it was.
			t.assumeFreeze(start)
		}
		if !clock.Sleep(t.ctx, continuityPollInterval) {
			return
		}
	}
}

// assumeFreeze records one freeze for all handshakes that wait for a confirmation.
func (t *Transport) assumeFreeze(unconfirmedTime time.Duration) {
	t.confirmationMutex.Lock()
	defer t.confirmationMutex.Unlock()
	if t.confirmedAt < unconfirmedTime {
		t.stalls.AdvanceTo(t.stalls.Now() + assumedFreezeDuration)
		t.confirmedAt = t.stalls.Now()
	}
}

func (t *Transport) advanceConfirmedTime(echo time.Duration) {
	t.confirmationMutex.Lock()
	defer t.confirmationMutex.Unlock()
	t.confirmedAt = max(t.confirmedAt, echo)
}

func (t *Transport) getConfirmedTime() time.Duration {
	t.confirmationMutex.Lock()
	defer t.confirmationMutex.Unlock()
	return t.confirmedAt
}
