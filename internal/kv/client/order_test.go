package client

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

func TestOrderIsHighestForTheWriteThatTheKeyHas(t *testing.T) {
	revision, earlierID, laterID := revisioned.Revision{Token: 90, Sequence: 4}, record.VersionID{Token: 70, Sequence: 1}, record.VersionID{Token: 70, Sequence: 2}
	for name, test := range map[string]struct {
		current     record.Value
		added       record.VersionID
		wasResolved bool
		expected    Order
	}{
		"current":                     {current: record.Value{ETag: "own"}, expected: Order{Revision: revision, Rank: 1}},
		"replaced in its commit":      {current: record.Value{ETag: "other"}, expected: Order{Revision: revision}},
		"resolved after new tags":     {current: record.Value{ETag: "own", Meta: []byte("tags")}, wasResolved: true, expected: Order{Revision: revision, Rank: 1}},
		"resolved after a deletion":   {wasResolved: true, expected: Order{Revision: revisioned.Revision{Token: 50}}},
		"current version":             {current: record.Value{ETag: "own", Version: record.Version{ID: laterID}}, added: laterID, expected: Order{Revision: revision, Rank: 3}},
		"earlier version of a commit": {current: record.Value{ETag: "own", Version: record.Version{ID: laterID}}, added: earlierID, expected: Order{Revision: revision, Rank: 2}},
		"resolved earlier version": {
			current: record.Value{ETag: "own", Version: record.Version{ID: laterID}}, added: earlierID, wasResolved: true,
			expected: Order{Revision: revisioned.Revision{Token: 70}, Rank: 2},
		},
	} {
		test.current.Revision = revision
		request := forward.Request{Write: &record.Write{ETag: "own"}, Ticket: protocol.Ticket{MinToken: 50, MaxToken: 80}}
		reply := forward.Reply{Value: test.current, Result: record.Result{Version: record.Version{ID: test.added}}}
		assert.Equal(t, test.expected, findOrder(&request, &reply, test.wasResolved), name)
	}
}

func TestResolvedRemovalOfTheLastVersionHasTheHighestOrder(t *testing.T) {
	request := forward.Request{Write: &record.Write{Removals: []record.Removal{{ID: record.NullVersionID}}}}
	reply := forward.Reply{Value: record.Value{Revision: revisioned.Revision{Token: 90, Sequence: 1}}}
	assert.Equal(t, GetCurrentOrder(&reply.Value), findOrder(&request, &reply, true))
}
