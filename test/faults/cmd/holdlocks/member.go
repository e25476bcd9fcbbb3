package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/transport"
	"skerry/internal/config"
	"skerry/internal/format/rpc"
	"skerry/internal/server"
)

// These methods are above the range that the server uses.
const (
	methodDiscard = rpc.FirstTestMethod + iota
	methodGetPublished
)

const (
	pollInterval = 50 * time.Millisecond
	leaveTimeout = 2 * time.Second
)

// member is a server that can also discard messages and wait for the others.
type member struct {
	*server.Node
	cluster *config.Config
	self    int

	mutex      sync.Mutex
	published  map[string][]byte // encoded measurements, by step
	roundTrips []time.Duration   // of the refreshes since takeRoundTrips
}

func startMember(cluster *config.Config, self int) (*member, error) {
	listener, err := net.Listen("tcp", cluster.Servers[self].PeerBindAddress)
	if err != nil {
		return nil, err
	}
	m := &member{cluster: cluster, self: self, published: map[string][]byte{}}
	m.Node, err = server.NewNode(server.NodeOptions{
		Config: cluster, Self: self, Listener: listener,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
		BeforeStart: func(node *server.Node) {
			node.Locks.ObserveRefresh = m.recordRoundTrip
			node.Transport.Handle(methodDiscard, func(request *transport.Request) { request.Reply() })
			node.Transport.Handle(methodGetPublished, m.handleGetPublished)
		},
	})
	return m, err
}

// leaveCluster gives the other members time to fetch the last measurement.
func (m *member) leaveCluster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	_, _ = m.exchangeMeasurements(ctx, "leave", measurement{}) // Members that have left do not answer.
	m.Close()
}

func (m *member) recordRoundTrip(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTrips = append(m.roundTrips, roundTrip)
}

func (m *member) takeRoundTrips() (roundTrips []time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrips, m.roundTrips = m.roundTrips, nil
	return roundTrips
}

func (m *member) handleGetPublished(request *transport.Request) {
	m.mutex.Lock()
	encoded := m.published[string(request.Payload.Bytes)]
	m.mutex.Unlock()
	request.Reply(encoded)
}

// exchangeMeasurements waits until every member has reached step, and returns the sum of their measurements.
func (m *member) exchangeMeasurements(ctx context.Context, step string, own measurement) (total measurement, err error) {
	encoded, err := json.Marshal(own)
	if err != nil {
		return total, err
	}
	m.mutex.Lock()
	m.published[step] = encoded
	m.mutex.Unlock()
	for peer := range m.cluster.Servers {
		var received measurement
		if err := retryUntilSuccess(ctx, func() error {
			reply, err := m.Transport.Call(ctx, peer, transport.Small, methodGetPublished, []byte(step))
			if err != nil {
				return err
			}
			return json.Unmarshal(reply, &received)
		}); err != nil {
			return total, fmt.Errorf("server=%d did not reach step=%q: %w", peer, step, err)
		}
		total.add(received)
	}
	return total, nil
}

func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !clock.Sleep(ctx, pollInterval) {
			return err
		}
	}
}
