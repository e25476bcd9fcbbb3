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
	"skerry/internal/format"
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

// encodePin describes a pin of all names. A lock server replies with a bool for each, which is true for a grant.
func encodePin(pin pinGrant, names ...string) []byte {
	message := append(wire.AppendUint64(nil, pin.id), byte(pin.mode))
	for _, name := range names {
		message = wire.AppendString(message, name)
	}
	return message
}

func decodePin(request *transport.Request) (pin pinGrant, names []string) {
	d := wire.NewDecoder(request.Payload.Bytes)
	pin = pinGrant{id: d.Uint64(), server: request.From, mode: Mode(d.Int(int(Write)))}
	for d.Len() > 0 && d.Err() == nil {
		names = append(names, d.Text())
	}
	return pin, names
}

// Pin wins a lock on name from a majority of the servers of a set. Unlike a key
// lock, a pin is not revoked while its holder's lease lives, and a conflicting
// request fails with ErrConflict instead of waiting. A write pin conflicts with every granted pin.
// A read pin is granted even beside a write pin, and excludes only later ones.
func (m *Manager) Pin(ctx context.Context, setIndex int, name string, mode Mode) (release func(), err error) {
	isGranted, release, err := m.pinNames(ctx, setIndex, []string{name}, mode)
	if err == nil && !isGranted[0] {
		release()
		return nil, fmt.Errorf("pin name=%q mode=%v in set=%d: %w", name, mode, setIndex, ErrConflict)
	}
	return release, err
}

// PinForWriting requests the write pins of all names in one round, and reports which of them it has won. names must not be empty.
func (m *Manager) PinForWriting(ctx context.Context, setIndex int, names []string) (isGranted []bool, release func(), err error) {
	if m.transport.GetFormatVersion() < format.Version5 {
		return m.pinSingly(ctx, setIndex, names)
	}
	return m.pinNames(ctx, setIndex, names, Write)
}

func (m *Manager) pinNames(ctx context.Context, setIndex int, names []string, mode Mode) (isGranted []bool, release func(), err error) {
	id, set := rand.Uint64(), &m.layout.Current().Sets[setIndex]
	message := encodePin(pinGrant{id: id, mode: mode}, names...)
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
	if isGranted, err = m.requestPins(ctx, set, message, len(names)); err != nil {
		release()
		return nil, nil, fmt.Errorf("pin nameCount=%d from name=%q, mode=%v in set=%d: %w", len(names), names[0], mode, setIndex, err)
	}
	return isGranted, release, nil
}

// requestPins reports the names that a majority has granted, and that no server has refused before.
func (m *Manager) requestPins(ctx context.Context, set *topology.Set, message []byte, nameCount int) (isGranted []bool, err error) {
	type pinReply struct {
		grants []byte
		err    error
	}
	replies := make(chan pinReply, len(set.Disks))
	for _, ref := range set.Disks {
		m.transport.Go(ref.Server, transport.Control, rpc.Pin, pinTimeout, func(payload transport.Payload, err error) {
			replies <- pinReply{grants: slices.Clone(payload.Bytes), err: err}
		}, message)
	}
	isGranted = slices.Repeat([]bool{true}, nameCount)
	majority := m.layout.Current().Geometry.LockQuorum()
	for replyCount, failureCount := 0, 0; replyCount < majority && slices.Contains(isGranted, true); {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case reply := <-replies:
			if reply.err == nil {
				replyCount++
				d := wire.NewDecoder(reply.grants)
				for index := range isGranted {
					isGranted[index] = d.Bool() && isGranted[index]
				}
			} else if failureCount++; failureCount > len(set.Disks)-majority {
				return nil, fmt.Errorf("failureCount=%d: %w: %w", failureCount, quorum.ErrNoQuorum, reply.err)
			}
		}
	}
	return isGranted, nil
}

func (m *Manager) handlePin(request *transport.Request) {
	pin, names := decodePin(request)
	var reply []byte
	for _, name := range names {
		conflicts := m.pins.grantPin(name, pin)
		reply = wire.AppendBool(reply, len(conflicts) == 0)
		for _, other := range conflicts {
			m.transport.Notify(other.server, transport.Control, rpc.CheckPin, encodePin(other, name))
		}
	}
	request.Reply(reply)
}

// grantPin grants pin unless it returns conflicts.
func (p *pinState) grantPin(name string, pin pinGrant) (conflicts []pinGrant) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelRetention(pin)
	grants := p.granted[name]
	for _, other := range grants {
		if other != pin && pin.mode == Write {
			conflicts = append(conflicts, other)
		}
	}
	if len(conflicts) == 0 && !slices.Contains(grants, pin) {
		p.granted[name] = append(grants, pin)
	}
	return conflicts
}

func (m *Manager) handleUnpin(request *transport.Request) {
	pin, names := decodePin(request)
	m.pins.mutex.Lock()
	defer m.pins.mutex.Unlock()
	for _, name := range names {
		m.pins.removeGrant(name, pin)
	}
}

// handleCheckPin repeats a release that the lock server has not received.
func (m *Manager) handleCheckPin(request *transport.Request) {
	pin, _ := decodePin(request)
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
