package clock

import (
	"time"

	"skerry/internal/base/wire"
)

// PeerTime is a time of the stall.Monitor of one process. The zero value has always passed.
type PeerTime struct {
	processID uint64
	time      time.Duration
}

// Append appends the encoding of p to b.
func (p PeerTime) Append(b []byte) []byte {
	b = wire.AppendUint64(b, p.processID)
	return wire.AppendUint64(b, uint64(p.time))
}

// ReadPeerTime decodes a value written by PeerTime.Append.
func ReadPeerTime(d *wire.Decoder) PeerTime {
	return PeerTime{processID: d.Uint64(), time: time.Duration(d.Uint64())}
}

// ConvertToPeerTime returns a time that the clock of peer reaches no later than this server's
// Stalls clock reaches deadline. Unlike a timeout, it includes any delay of the message that carries it.
func (c *Clock) ConvertToPeerTime(peer int, deadline time.Duration) PeerTime {
	if peer == c.self {
		return PeerTime{processID: c.processID, time: deadline}
	}
	state := c.getPeer(peer)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	// A sample from before the check may follow a freeze that the local clock does not include yet.
	checkedAt := time.Duration(c.earlyFreezeCheckedAt.Load())
	if checkedAt == 0 || state.receivedAt < checkedAt {
		return PeerTime{}
	}
	return PeerTime{processID: state.processID, time: state.latest.Timestamp + deadline - state.receivedAt}
}

// ConvertFromPeerTime returns a deadline from a peer by this server's Stalls
// clock. One that was meant for an earlier process has passed.
func (c *Clock) ConvertFromPeerTime(deadline PeerTime) time.Duration {
	if deadline.processID != c.processID {
		return -1
	}
	return deadline.time
}
