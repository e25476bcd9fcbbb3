package lock

import (
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

// retention is the remaining life of a read pin whose holder's lease has expired.
type retention struct {
	name    string
	endTime time.Time
	timer   *time.Timer
}

// shareRetainedPins passes the retained pins to a lock server that may have restarted. Their holders cannot restore them.
func (m *Manager) shareRetainedPins(server int) {
	var messages [][]byte
	m.pins.mutex.Lock()
	for pin, retained := range m.pins.retained {
		if remaining := time.Until(retained.endTime); remaining > 0 && pin.server != server {
			message := wire.AppendInt(wire.AppendUint64(nil, pin.id), pin.server)
			messages = append(messages, wire.AppendString(wire.AppendInt(message, int(remaining.Milliseconds())), retained.name))
		}
	}
	m.pins.mutex.Unlock()
	for _, message := range messages {
		m.transport.Notify(server, transport.Small, rpc.RetainPin, message)
	}
}

func (m *Manager) handleRetainPin(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	pin := pinGrant{id: d.Uint64(), server: d.Int(m.transport.CountServers() - 1), mode: Read}
	remaining := time.Duration(d.Int(int(ReadPinRetention.Milliseconds()))) * time.Millisecond
	name := d.Text()
	m.pins.mutex.Lock()
	defer m.pins.mutex.Unlock()
	if d.Err() == nil && !slices.Contains(m.pins.granted[name], pin) {
		m.pins.granted[name] = append(m.pins.granted[name], pin)
		m.pins.startRetention(name, pin, remaining)
	}
}
