package record

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
)

const (
	// maxListedRequests bounds a record's request list. A full list is emptied under a new token.
	maxListedRequests = 1024
	// A list longer than idleListedRequests is emptied once the record is older than
	// requestListLifetime, when no gateway is waiting any more.
	idleListedRequests  = 8
	requestListLifetime = time.Minute
)

// requestID identifies one Write call.
type requestID struct {
	origin   uint64 // random for each gateway process
	sequence uint64
}

// requestList is stored with each version. It holds every applied request that
// was authorized under firstToken or later and that its gateway still waits for.
type requestList struct {
	firstToken uint64
	ids        []requestID
}

func (l requestList) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendUvarint(b, l.firstToken), len(l.ids))
	for _, id := range l.ids {
		b = id.append(b)
	}
	return b
}

func readRequestList(d *wire.Decoder) requestList {
	l := requestList{d.Uvarint(), make([]requestID, d.Count())}
	for index := range l.ids {
		l.ids[index] = readRequestID(d)
	}
	return l
}

func (id requestID) append(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUint64(b, id.origin), id.sequence)
}

func readRequestID(d *wire.Decoder) requestID { return requestID{d.Uint64(), d.Uvarint()} }

// writeIdentity tells a holder which request this is, and which earlier ones of
// its gateway have ended, so that request lists stay short.
type writeIdentity struct {
	requestID
	oldestPending      uint64
	oldestPendingOfKey uint64
}

type pendingWrite struct {
	sequence uint64
	keyHash  uint64
}

// pendingWrites lists a gateway's running Write calls, oldest first.
type pendingWrites struct {
	origin       uint64
	mutex        sync.Mutex
	lastSequence uint64
	writes       []pendingWrite
}

func (p *pendingWrites) begin(keyHash uint64) writeIdentity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSequence++
	p.writes = append(p.writes, pendingWrite{p.lastSequence, keyHash})
	sameKey := slices.IndexFunc(p.writes, func(w pendingWrite) bool { return w.keyHash == keyHash })
	return writeIdentity{requestID{p.origin, p.lastSequence}, p.writes[0].sequence, p.writes[sameKey].sequence}
}

func (p *pendingWrites) end(id requestID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(p.writes, id.sequence, func(w pendingWrite, sequence uint64) int { return cmp.Compare(w.sequence, sequence) })
	p.writes = slices.Delete(p.writes, index, index+1)
}

// endedWrites is what a holder has learned from the writeIdentity values of all keys.
type endedWrites struct {
	mutex         sync.Mutex
	oldestPending map[uint64]uint64 // by origin
}

// listPending returns a copy of current's request list without the requests that
// have ended, as far as batch and earlier batches show.
func (e *endedWrites) listPending(current *snapshot, batch []*operation, token uint64) requestList {
	list := current.requests
	isAbandoned := len(list.ids) >= maxListedRequests || len(list.ids) > idleListedRequests && time.Since(current.ModTime) > requestListLifetime
	if isAbandoned && current.Version.Token < token {
		return requestList{firstToken: current.Version.Token + 1}
	}
	oldestOfKey := map[uint64]uint64{}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, op := range batch {
		if id := op.identity; op.kind == writeOperation {
			e.oldestPending[id.origin] = max(e.oldestPending[id.origin], id.oldestPending)
			oldestOfKey[id.origin] = max(oldestOfKey[id.origin], id.oldestPendingOfKey)
		}
	}
	list.ids = slices.DeleteFunc(slices.Clone(list.ids), func(id requestID) bool {
		return id.sequence < max(e.oldestPending[id.origin], oldestOfKey[id.origin])
	})
	return list
}
