package sweep

import "skerry/internal/base/wire"

const requestsStateName = "heal/sweep-requests"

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
