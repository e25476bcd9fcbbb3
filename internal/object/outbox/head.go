package outbox

import (
	"fmt"
	"maps"
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/format"
)

// intentQueue names the queue of the intents whose outcome no gateway has reported. No target has this name.
const intentQueue = ""

// progress has three positions in a queue, whose events are numbered from 0. Each only increases, and
// is true whichever server has established it. So two values merge by their maximum.
type progress struct {
	// All events below delivered need no further attempt.
	delivered uint64
	// All events below spilled are delivered or in a segment.
	spilled uint64
	// A scan has found no segment that starts below swept.
	swept uint64
}

func (p progress) merge(other progress) progress {
	return progress{delivered: max(p.delivered, other.delivered), spilled: max(p.spilled, other.spilled), swept: max(p.swept, other.swept)}
}

// queue is the part of a head for one target. It is never removed, so no number is used twice.
type queue struct {
	progress
	// events are encoded, and end before the number end. The head alone has them.
	events [][]byte
	end    uint64
}

func (q queue) getStart() uint64 { return q.end - uint64(len(q.events)) }

// advance drops the events that are delivered or spilled according to next.
func (q queue) advance(next progress) queue {
	q.progress = q.merge(next)
	// A segment of another owner can have events from a later head than this one.
	start := min(max(q.delivered, q.spilled), q.end)
	q.events = q.events[start-q.getStart():]
	return q
}

func (q queue) countBacklog() uint64 { return q.end - min(q.delivered, q.end) }

// head is the content of a lane's record. It is immutable once it is committed.
type head struct {
	queues map[string]queue // by target
	// intents has the encoded events that the running writes would cause, by a random ID.
	intents map[uint64][][]byte
}

func newHead() *head { return &head{queues: map[string]queue{}, intents: map[uint64][][]byte{}} }

// appendEvents never overwrites an element that an earlier head has, provided that clone has made h.
func (h *head) appendEvents(target string, events ...[]byte) {
	q := h.queues[target]
	q.events = append(q.events, events...)
	q.end += uint64(len(events))
	h.queues[target] = q
}

// clone returns the queues of h after the progress of each target, and no intents.
func (h *head) clone(progressByTarget map[string]progress) *head {
	next := newHead()
	for target, q := range h.queues {
		q = q.advance(progressByTarget[target])
		q.events = slices.Clip(q.events)
		next.queues[target] = q
	}
	return next
}

func (h *head) countEventBytes() (byteCount int) {
	for _, q := range h.queues {
		byteCount += countBytes(q.events)
	}
	return byteCount
}

func countBytes(events [][]byte) (byteCount int) {
	for _, encoded := range events {
		byteCount += len(encoded)
	}
	return byteCount
}

func (h *head) encode() []byte {
	b := wire.AppendInt([]byte{byte(format.Version5)}, len(h.queues))
	for _, target := range slices.Sorted(maps.Keys(h.queues)) {
		q := h.queues[target]
		b = wire.AppendString(b, target)
		for _, number := range [...]uint64{q.delivered, q.spilled, q.swept, q.end} {
			b = wire.AppendUvarint(b, number)
		}
		b = appendList(b, q.events)
	}
	b = wire.AppendInt(b, len(h.intents))
	for _, id := range slices.Sorted(maps.Keys(h.intents)) {
		b = appendList(wire.AppendUint64(b, id), h.intents[id])
	}
	return b
}

func decodeHead(data []byte) (*head, error) {
	d, err := openRecord(data)
	if err != nil {
		return nil, err
	}
	h := newHead()
	for range d.Count() {
		target := d.Text()
		q := queue{progress: progress{delivered: d.Uvarint(), spilled: d.Uvarint(), swept: d.Uvarint()}, end: d.Uvarint(), events: readList(d)}
		if uint64(len(q.events)) > q.end || q.getStart() > max(q.delivered, q.spilled) {
			d.Fail()
		}
		h.queues[target] = q
	}
	for range d.Count() {
		id := d.Uint64()
		h.intents[id] = readList(d)
	}
	return h, d.Err()
}

// openRecord returns the decoder for what follows the version of a head or a segment.
func openRecord(data []byte) (*wire.Decoder, error) {
	d := wire.NewDecoder(data)
	if version := format.Version(d.Byte()); version != format.Version5 {
		return nil, fmt.Errorf("outbox record has %w %d", format.ErrUnsupported, version)
	}
	return d, nil
}

func appendList(b []byte, events [][]byte) []byte {
	b = wire.AppendInt(b, len(events))
	for _, encoded := range events {
		b = wire.AppendBytes(b, encoded)
	}
	return b
}

func readList(d *wire.Decoder) [][]byte {
	events := make([][]byte, d.Count())
	for index := range events {
		events[index] = d.Bytes()
	}
	return events
}
