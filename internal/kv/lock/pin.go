package lock

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

// ErrConflict reports that another pin on the name excludes the requested one.
var ErrConflict = errors.New("lock is held in a conflicting mode")

const (
	pinTimeout = 5 * time.Second
	// ReadPinRetention is how long a read pin outlives its holder's lease. A paused gateway continues
	// its downloads when it resumes, and keeping their data only delays garbage collection. A holder
	// that restarts disowns its pins at the first conflict.
	ReadPinRetention = 15 * time.Minute
)

type pinGrant struct {
	id     uint64
	server int
	mode   Mode
}

type heldPin struct {
	set     *topology.Set
	message []byte
}

type pinState struct {
	mutex   sync.Mutex
	granted map[string][]pinGrant // by this lock server
	held    map[uint64]heldPin    // by this holder
	// retained holds the granted read pins whose lease has expired.
	retained map[pinGrant]*retention
}

// removeGrant requires the mutex.
func (p *pinState) removeGrant(name string, pin pinGrant) {
	p.cancelRetention(pin)
	remaining := slices.DeleteFunc(p.granted[name], func(other pinGrant) bool { return other == pin })
	if len(remaining) > 0 {
		p.granted[name] = remaining
	} else {
		delete(p.granted, name)
	}
}

// startRetention requires the mutex.
func (p *pinState) startRetention(name string, pin pinGrant, duration time.Duration) {
	if p.retained[pin] != nil {
		return
	}
	if p.retained == nil {
		p.retained = map[pinGrant]*retention{}
	}
	timer := time.AfterFunc(duration, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.retained[pin] != nil {
			p.removeGrant(name, pin)
		}
	})
	p.retained[pin] = &retention{name: name, endTime: time.Now().Add(duration), timer: timer}
}

// cancelRetention requires the mutex.
func (p *pinState) cancelRetention(pin pinGrant) {
	if retained := p.retained[pin]; retained != nil {
		retained.timer.Stop()
		delete(p.retained, pin)
	}
}

func encodePin(name string, pin pinGrant) []byte {
	return wire.AppendString(append(wire.AppendUint64(nil, pin.id), byte(pin.mode)), name)
}

func decodePin(request *transport.Request) (name string, pin pinGrant) {
	d := wire.NewDecoder(request.Payload.Bytes)
	pin = pinGrant{id: d.Uint64(), server: request.From, mode: Mode(d.Int(int(Write)))}
	return d.Text(), pin
}

// Pin wins a lock on name from a majority of the servers of a set. Unlike a key
// lock, a pin is not revoked while its holder's lease lives, and a conflicting
// request fails with ErrConflict instead of waiting. A write pin conflicts with every granted pin.
// A read pin is granted even beside a write pin, and excludes only later ones.
func (m *Manager) Pin(ctx context.Context, setIndex int, name string, mode Mode) (release func(), err error) {
	id, set := rand.Uint64(), &m.layout.Current().Sets[setIndex]
	message := encodePin(name, pinGrant{id: id, mode: mode})
	m.pins.mutex.Lock()
	m.pins.held[id] = heldPin{set, message}
	m.pins.mutex.Unlock()
	release = sync.OnceFunc(func() {
		m.pins.mutex.Lock()
		delete(m.pins.held, id)
		m.pins.mutex.Unlock()
		for _, ref := range set.Disks {
			m.transport.NotifyLazy(ref.Server, transport.Control, rpc.Unpin, message)
		}
	})
	if err := m.requestPin(ctx, set, message); err != nil {
		release()
		return nil, fmt.Errorf("pin name=%q mode=%v in set=%d: %w", name, mode, setIndex, err)
	}
	return release, nil
}

func (m *Manager) requestPin(ctx context.Context, set *topology.Set, message []byte) error {
	results := make(chan error, len(set.Disks))
	for _, ref := range set.Disks {
		m.transport.Go(ref.Server, transport.Control, rpc.Pin, pinTimeout, func(payload transport.Payload, err error) {
			if err == nil && !wire.NewDecoder(payload.Bytes).Bool() {
				err = ErrConflict
			}
			results <- err
		}, message)
	}
	majority := m.layout.Current().Geometry.LockQuorum()
	for grantCount, failureCount := 0, 0; grantCount < majority; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			if err == nil {
				grantCount++
			} else if errors.Is(err, ErrConflict) {
				return err
			} else if failureCount++; failureCount > len(set.Disks)-majority {
				return fmt.Errorf("failureCount=%d: %w: %w", failureCount, quorum.ErrNoQuorum, err)
			}
		}
	}
	return nil
}

func (m *Manager) handlePin(request *transport.Request) {
	name, pin := decodePin(request)
	var conflicts []pinGrant
	m.pins.mutex.Lock()
	m.pins.cancelRetention(pin)
	grants := m.pins.granted[name]
	for _, other := range grants {
		if other != pin && pin.mode == Write {
			conflicts = append(conflicts, other)
		}
	}
	if len(conflicts) == 0 && !slices.Contains(grants, pin) {
		m.pins.granted[name] = append(grants, pin)
	}
	m.pins.mutex.Unlock()
	request.Reply(wire.AppendBool(nil, len(conflicts) == 0))
	for _, other := range conflicts {
		m.transport.Notify(other.server, transport.Control, rpc.CheckPin, encodePin(name, other))
	}
}

func (m *Manager) handleUnpin(request *transport.Request) {
	name, pin := decodePin(request)
	m.pins.mutex.Lock()
	defer m.pins.mutex.Unlock()
	m.pins.removeGrant(name, pin)
}

// handleCheckPin repeats a release that the lock server has not received.
func (m *Manager) handleCheckPin(request *transport.Request) {
	_, pin := decodePin(request)
	m.pins.mutex.Lock()
	_, isHeld := m.pins.held[pin.id]
	m.pins.mutex.Unlock()
	if !isHeld {
		m.transport.Notify(request.From, transport.Control, rpc.Unpin, request.Payload.Bytes)
	}
}

// dropPins removes the pins of a holder whose lease expired: write pins at once, and read pins
// unless restorePins asks for them within ReadPinRetention.
func (m *Manager) dropPins(server int) {
	m.pins.mutex.Lock()
	defer m.pins.mutex.Unlock()
	for name, grants := range m.pins.granted {
		for _, pin := range slices.Clone(grants) {
			switch {
			case pin.server != server:
			case pin.mode == Write:
				m.pins.removeGrant(name, pin)
			default:
				m.pins.startRetention(name, pin, ReadPinRetention)
			}
		}
	}
}

// restorePins asks a lock server that dropped this holder's pins to grant them
// again, so that a long transfer keeps its majority through a rolling restart.
func (m *Manager) restorePins(server int) {
	var messages [][]byte
	m.pins.mutex.Lock()
	for _, pin := range m.pins.held {
		if _, isMember := pin.set.FindPosition(server); isMember {
			messages = append(messages, pin.message)
		}
	}
	m.pins.mutex.Unlock()
	for _, message := range messages {
		m.transport.Go(server, transport.Small, rpc.Pin, pinTimeout, func(transport.Payload, error) {}, message)
	}
}
