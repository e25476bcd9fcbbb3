package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
)

// ListResponsiveServers returns this server, and the responsive ones that have at least minProtocol.
func (t *Transport) ListResponsiveServers(minProtocol format.Protocol) (servers []int) {
	for server := range t.CountServers() {
		if server == t.Self() || t.Health().IsResponsive(server) && t.Protocol(server) >= minProtocol {
			servers = append(servers, server)
		}
	}
	return servers
}

// SelectResponsiveServer returns the element of ListResponsiveServers with the highest rendezvous score for keyHash.
// Servers that agree on the health of their peers select the same one. Retired servers rank last, since not all connect to them.
func (t *Transport) SelectResponsiveServer(keyHash uint64, minProtocol format.Protocol) int {
	return t.SelectServer(t.ListResponsiveServers(minProtocol), keyHash)
}

// SelectServer is SelectResponsiveServer among candidates, which must not be empty.
func (t *Transport) SelectServer(candidates []int, keyHash uint64) int {
	return slices.MaxFunc(candidates, func(a, b int) int {
		return cmp.Compare(t.computeScore(a, keyHash), t.computeScore(b, keyHash))
	})
}

// HasHighestScore reports whether SelectResponsiveServer would select server if all servers were responsive.
func (t *Transport) HasHighestScore(server int, keyHash uint64) bool {
	score := t.computeScore(server, keyHash)
	for other := range t.CountServers() {
		if t.computeScore(other, keyHash) > score {
			return false
		}
	}
	return true
}

func (t *Transport) computeScore(server int, keyHash uint64) uint64 {
	if t.getPeer(server).server.Load().State == topology.Retired {
		return 0
	}
	return xxh3.HashSeed(wire.AppendInt(nil, server), keyHash)
}

// CallResponsiveServers calls all of ListResponsiveServers at once, and returns the replies of those that succeed.
func (t *Transport) CallResponsiveServers(ctx context.Context, minProtocol format.Protocol, method rpc.Method, request []byte) (replies [][]byte) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, server := range t.ListResponsiveServers(minProtocol) {
		calls.Go(func() {
			if reply, err := t.Call(ctx, server, Small, method, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies = append(replies, reply)
			}
		})
	}
	calls.Wait()
	return replies
}
