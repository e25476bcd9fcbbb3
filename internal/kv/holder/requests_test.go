package holder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

func TestRequestListExpiresByTheTimeOfTheSet(t *testing.T) {
	setTime := time.Now().Add(-time.Hour)
	base := &record.State{
		Value:    record.Value{ModTime: setTime},
		Requests: protocol.RequestList{IDs: make([]protocol.RequestID, idleListedRequests+1)},
	}
	var ended endedWrites
	require.Equal(t, base.Requests, ended.listPending(base, nil, 1, setTime.Add(requestListLifetime)))
	require.Equal(t, protocol.RequestList{FirstToken: 1}, ended.listPending(base, nil, 1, setTime.Add(2*requestListLifetime)))
}
