// Package clock relates this server's clock to those of its peers.
//
// A virtual machine can be frozen together with its clocks, or restored from a memory snapshot, and
// its process cannot notice either by itself. It would then treat expired requests and leases as
// current. The servers therefore exchange clock samples, which reveal a freeze, and check at each
// handshake that neither has forgotten what it received. The transport carries both.
package clock

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/stall"
)

// assumedFreezeDuration exceeds the age at which any write expires.
const assumedFreezeDuration = 5 * time.Second

// Clock is one server's view of its own time and that of its peers. It is safe for concurrent use.
type Clock struct {
	self          int
	processID     uint64 // random, and never 0
	stalls        *stall.Monitor
	readWallClock func() time.Time
	peers         atomic.Pointer[[]*peerClock] // by server index

	earlyFreezeCheck     sync.Once
	earlyFreezeCheckedAt atomic.Int64 // by stalls; 0 before the check

	confirmationMutex sync.Mutex // guards confirmedAt and nextConfirmation
	// confirmedAt is the latest time, by stalls, that a peer has echoed. That peer would have
	// revealed any earlier freeze of this process, or its restore from a snapshot.
	confirmedAt time.Duration
	// nextConfirmation, if not nil, is closed when confirmedAt advances.
	nextConfirmation chan struct{}
}

// New returns the Clock of a new process of the server with index self.
func New(self int, readWallClock func() time.Time) *Clock {
	c := &Clock{self: self, processID: rand.Uint64() | 1, stalls: stall.NewMonitor(), readWallClock: readWallClock}
	c.peers.Store(new([]*peerClock))
	return c
}

// SetServerCount makes the indexes below serverCount valid. Calls must not be concurrent.
func (c *Clock) SetServerCount(serverCount int) {
	peers := slices.Clone(c.listPeers())
	for len(peers) < serverCount {
		peers = append(peers, &peerClock{})
	}
	c.peers.Store(&peers)
}

// ProcessID distinguishes this process from the server's earlier and later ones.
func (c *Clock) ProcessID() uint64 { return c.processID }

// Stalls returns this server's stall monitor, which the clocks of its peers keep correct.
func (c *Clock) Stalls() *stall.Monitor { return c.stalls }

// RecordConnect precedes the first sample of a connection to the process processID of peer.
func (c *Clock) RecordConnect(peer int, processID uint64) {
	c.getPeer(peer).setProcess(processID)
	c.getPeer(peer).isConnected.Store(true)
}

// RecordDisconnect follows the last sample of a connection to peer.
func (c *Clock) RecordDisconnect(peer int) { c.getPeer(peer).isConnected.Store(false) }

// NewSample returns the next sample for peer. The connection supplies the fields monotonic and echo.
func (c *Clock) NewSample(peer int, monotonic, echo time.Duration) Sample {
	return Sample{
		monotonic:     monotonic,
		wall:          c.readWallClock(),
		Timestamp:     c.stalls.Now(),
		echo:          echo,
		receivedCount: c.getPeer(peer).getReceivedCount(),
	}
}

// RecordSample advances Stalls by any freeze that a sample from peer reveals.
func (c *Clock) RecordSample(peer int, sample Sample) {
	c.detectEarlyFreeze(sample)
	earliest := c.getPeer(peer).recordSample(sample, c.stalls.Now())
	c.stalls.AdvanceTo(earliest)
	c.advanceConfirmedTime(sample.echo)
}

// detectEarlyFreeze covers the time from the start of the process to the first sample with an echo.
// Only the wall clocks can show a freeze in it. If they merely differ, the first writes get 503.
func (c *Clock) detectEarlyFreeze(sample Sample) {
	if sample.echo == 0 {
		return
	}
	c.earlyFreezeCheck.Do(func() {
		lag := sample.wall.Sub(c.readWallClock())
		maxSampleAge := c.stalls.Now() - sample.echo
		lead := -lag - maxSampleAge
		// A clock that was ahead conceals as much of a freeze, so any difference must expire the waiting writes.
		if difference := max(lag, lead); difference >= stall.MinDuration {
			c.stalls.AdvanceTo(c.stalls.Now() + min(max(difference, assumedFreezeDuration), time.Minute))
		}
		c.earlyFreezeCheckedAt.Store(int64(c.stalls.Now()))
	})
}

// HasEchoed reports whether peer has answered a sample that was taken at or after timestamp, by Stalls.
func (c *Clock) HasEchoed(peer int, timestamp time.Duration) bool {
	_, sample := c.getPeer(peer).getLatest()
	return sample.echo >= timestamp
}

// WallTime returns a time that the wall clock of peer has shown recently, or false if it is not connected.
func (c *Clock) WallTime(peer int) (wall time.Time, isKnown bool) {
	if peer == c.self {
		return c.readWallClock().Round(0), true
	}
	_, sample := c.getPeer(peer).getLatest()
	return sample.wall, !sample.wall.IsZero() && c.getPeer(peer).isConnected.Load()
}

// EstimateWallTime returns the time that the wall clock of peer shows now, or false if it is not connected.
// Unlike WallTime it is right after a stall or an outage, when the latest sample is old, but it is no lower bound.
func (c *Clock) EstimateWallTime(peer int) (wall time.Time, isKnown bool) {
	if peer == c.self {
		return c.WallTime(peer)
	}
	wall, isKnown = c.getPeer(peer).estimateWallTime(c.Stalls().Now())
	return wall, isKnown && c.getPeer(peer).isConnected.Load()
}

func (c *Clock) listPeers() []*peerClock { return *c.peers.Load() }

func (c *Clock) getPeer(index int) *peerClock { return c.listPeers()[index] }
