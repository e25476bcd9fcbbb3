package sweep

import (
	"skerry/internal/base/wire"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

const (
	requestsStateName = "heal/sweep-requests"
	// pendingStateName is true while requests are stored. Unlike them, it survives damage to the log.
	pendingStateName = "heal/sweep-pending"
)

// storedRequests is the state from which the on-demand sweeps resume after a restart.
type storedRequests struct {
	requests []*Request
	// passes remain of the first request. They are empty before its first step.
	passes []pass
}

func (s storedRequests) encode() []byte {
	b := wire.AppendUvarint(nil, uint64(len(s.requests)))
	for _, request := range s.requests {
		b = wire.AppendString(wire.AppendString(b, request.Bucket), request.KeyPrefix)
	}
	for _, remaining := range s.passes {
		b = wire.AppendString(b, string(schedule{pass: remaining}.encode()))
	}
	return b
}

func decodeStoredRequests(d *wire.Decoder) (s storedRequests) {
	for range d.Int(maxRequestCount) {
		s.requests = append(s.requests, &Request{Bucket: d.Text(), KeyPrefix: d.Text()})
	}
	for d.Len() > 0 && d.Err() == nil {
		s.passes = append(s.passes, decodeSchedule(wire.NewDecoder([]byte(d.Text()))).pass)
	}
	return s
}

// loadStoredRequests replaces requests that a recovery has deleted by a sweep of the whole disk.
func loadStoredRequests(store *disk.Store) storedRequests {
	if store.State(requestsStateName) == nil && loadPendingFlag(store) {
		return storedRequests{requests: []*Request{{}}}
	}
	return local.LoadState(store, requestsStateName, decodeStoredRequests)
}

func loadPendingFlag(store *disk.Store) bool {
	return wire.NewDecoder(store.State(pendingStateName)).Bool()
}

func savePendingFlag(store *disk.Store, isPending bool) error {
	if isPending == loadPendingFlag(store) {
		return nil
	}
	return store.SetRetainedState(pendingStateName, wire.AppendBool(nil, isPending))
}
