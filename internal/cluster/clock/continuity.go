package clock

import (
	"context"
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
)

// continuityClaim tells a peer what its process is known to have done.
type continuityClaim struct {
	ReceiverProcessID uint64
	// ReceivedCount is the latest Sample.receivedCount from ReceiverProcessID.
	ReceivedCount uint64
}

// CheckContinuity ends a handshake with peer. After ErrRestored the process must stop. requestSample
// sends a new sample to another peer, if that one is connected, and asks for one in return.
//
// A machine that is restored with its memory loses its connections, because their TCP and TLS
// state has moved on. It has to pass this check before it can send or answer anything.
func (c *Clock) CheckContinuity(ctx context.Context, conn io.ReadWriter, peer int, requestSample func(peer int)) error {
	knownProcessID, latest := c.getPeer(peer).getLatest()
	sent := continuityClaim{ReceiverProcessID: knownProcessID, ReceivedCount: latest.receivedCount}
	if err := binary.Write(conn, binary.LittleEndian, sent); err != nil {
		return err
	}
	var received continuityClaim
	if err := binary.Read(conn, binary.LittleEndian, &received); err != nil {
		return err
	}
	switch {
	case received.ReceiverProcessID != c.processID:
		c.awaitContinuity(ctx, peer, requestSample)
	case received.ReceivedCount > c.getPeer(peer).getReceivedCount():
		return ErrRestored
	}
	if err := context.Cause(ctx); err != nil {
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
func (c *Clock) awaitContinuity(ctx context.Context, restarted int, requestSample func(peer int)) {
	start := c.stalls.Now()
	hasOtherWitness := false
	for peer, state := range c.listPeers() {
		if peer == restarted || state.getReceivedCount() == 0 {
			continue
		}
		hasOtherWitness = true
		requestSample(peer)
	}
	deadline := time.Now().Add(continuityTimeout)
	for hasOtherWitness && c.getConfirmedTime() < start {
		if time.Now().After(deadline) {
			// Nor can any tell whether it was frozen, so it must assume that it was.
			c.assumeFreeze(start)
		}
		if !clock.Sleep(ctx, continuityPollInterval) {
			return
		}
	}
}

// assumeFreeze records one freeze for all handshakes that wait for a confirmation.
func (c *Clock) assumeFreeze(unconfirmedTime time.Duration) {
	c.confirmationMutex.Lock()
	defer c.confirmationMutex.Unlock()
	if c.confirmedAt < unconfirmedTime {
		c.stalls.AssumeFreeze(assumedFreezeDuration)
		c.confirmedAt = c.stalls.Now()
	}
}

func (c *Clock) advanceConfirmedTime(echo time.Duration) {
	c.confirmationMutex.Lock()
	defer c.confirmationMutex.Unlock()
	if echo > c.confirmedAt && c.nextConfirmation != nil {
		close(c.nextConfirmation)
		c.nextConfirmation = nil
	}
	c.confirmedAt = max(c.confirmedAt, echo)
}

// WatchConfirmation returns nil if Stalls includes every freeze before timestamp, which is one of its times.
// Otherwise the result is closed when that may have changed.
func (c *Clock) WatchConfirmation(timestamp time.Duration) <-chan struct{} {
	c.confirmationMutex.Lock()
	defer c.confirmationMutex.Unlock()
	if c.confirmedAt >= timestamp {
		return nil
	}
	if c.nextConfirmation == nil {
		c.nextConfirmation = make(chan struct{})
	}
	return c.nextConfirmation
}

func (c *Clock) getConfirmedTime() time.Duration {
	c.confirmationMutex.Lock()
	defer c.confirmationMutex.Unlock()
	return c.confirmedAt
}
