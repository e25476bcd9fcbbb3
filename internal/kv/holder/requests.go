package holder

import (
	"slices"
	"sync"

	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// maxListedRequests bounds a record's request list. A full list is emptied under a new token.
const maxListedRequests = 1024

// endedWrites is what a holder has learned from the identities of the writes of all keys.
type endedWrites struct {
	mutex         sync.Mutex
	oldestPending map[uint64]uint64 // by origin
}

// listPending returns a copy of base's request list, for a revision under token, without
// the requests that have ended as far as batch and earlier batches show.
func (e *endedWrites) listPending(base *record.State, batch []*operation, token uint64) protocol.RequestList {
	list := base.Requests
	isFull := len(list.IDs) >= maxListedRequests
	// A list covers whole tokens, so it can start again only with a new one.
	if isFull && base.Revision.Token < token {
		return protocol.RequestList{FirstToken: base.Revision.Token + 1}
	}
	oldestOfKey := map[uint64]uint64{}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, op := range batch {
		if op.Kind != forward.Write {
			continue
		}
		id := op.Identity
		e.oldestPending[id.Origin] = max(e.oldestPending[id.Origin], id.OldestPending)
		oldestOfKey[id.Origin] = max(oldestOfKey[id.Origin], id.OldestPendingOfKey)
	}
	list.IDs = slices.DeleteFunc(slices.Clone(list.IDs), func(id protocol.RequestID) bool {
		return id.Sequence < max(e.oldestPending[id.Origin], oldestOfKey[id.Origin])
	})
	return list
}
