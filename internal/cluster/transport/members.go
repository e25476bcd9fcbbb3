package transport

import (
	"slices"

	"skerry/internal/cluster/topology"
)

// SetLayout adopts the servers of layout: it connects to new ones, and stops dialing retired
// ones. A retired server that still runs stays connected, so that it can finish its clients' requests.
func (t *Transport) SetLayout(layout *topology.Topology) {
	servers := layout.Servers
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	t.clusterClock.SetServerCount(len(servers))
	t.health.SetLayout(layout)
	peers := slices.Clone(t.listPeers())
	knownCount := len(peers)
	for index := range servers {
		if index == len(peers) {
			peers = append(peers, &peerState{index: index})
		}
		peers[index].server.Store(&servers[index])
	}
	t.peers.Store(&peers)
	if t.isDialing {
		t.startDialing(peers[knownCount:])
	}
}

// newConfiguredLayout describes the servers until SetLayout is called.
func newConfiguredLayout(addresses []string) *topology.Topology {
	servers := make([]topology.Server, len(addresses))
	for index, address := range addresses {
		servers[index] = topology.Server{Machine: topology.Machine{PeerAddress: address}, State: topology.Active}
	}
	return &topology.Topology{Servers: servers}
}

// setDialing determines whether peers get a goroutine that connects to them.
func (t *Transport) setDialing(isDialing bool) {
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	t.isDialing = isDialing
	if isDialing {
		t.startDialing(t.listPeers())
	}
}

// startDialing lets only the lower index of a pair open sessions, so that a pair never has two.
func (t *Transport) startDialing(peers []*peerState) {
	for _, peer := range peers {
		switch {
		case peer.index > t.Self():
			t.goroutines.Go(func() { t.maintainConnection(peer) })
		case peer.index < t.Self():
			t.goroutines.Go(func() { t.announceAddress(peer) })
		}
	}
}

// CountServers returns one more than the highest server index that is known. It never decreases.
func (t *Transport) CountServers() int { return len(t.listPeers()) }

func (t *Transport) listPeers() []*peerState { return *t.peers.Load() }

func (t *Transport) getPeer(index int) *peerState { return t.listPeers()[index] }
