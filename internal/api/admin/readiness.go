package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/localdisk"
)

const (
	// startupGrace is how long a starting server withholds readiness for a
	// set without quorum or a local disk that is catching up.
	startupGrace = 10 * time.Second
	// startupQuorumTimeout is below probeTimeout, so that admin commands reach a server that starts alone.
	startupQuorumTimeout      = 2 * time.Second
	startupQuorumPollInterval = 20 * time.Millisecond
	// readinessMaxAge bounds the peer traffic that unauthenticated probes can cause.
	readinessMaxAge = 100 * time.Millisecond
	// readinessTimeout is well below the time after which packaging/haproxy.cfg takes a server for stalled.
	readinessTimeout = 250 * time.Millisecond
)

// CheckReadiness returns nil if this server should get requests, or else the reason. A set without
// quorum counts only if most peers reach more sets, because a load balancer would otherwise remove
// every server when a single set fails. Silent peers delay it by at most readinessTimeout.
func (s *CommandServer) CheckReadiness() error {
	if s.isDraining() {
		return errors.New("the server is draining")
	}
	ctx, cancel := context.WithTimeout(s.ctx, readinessTimeout)
	defer cancel()
	if result := s.readiness.getResult(ctx, s.evaluateReadiness); result != nil {
		return *result
	}
	return errors.New("too few peers have answered yet")
}

// ExtendStartup restarts the startupGrace, for a disk that makes progress towards opening.
func (s *CommandServer) ExtendStartup() { s.startupExtension.Store(int64(time.Since(s.started))) }

// WaitForQuorum returns once this server reaches the write quorum of every set,
// or after startupQuorumTimeout.
func (s *CommandServer) WaitForQuorum(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startupQuorumTimeout)
	defer cancel()
	for {
		availableCount, setCount := s.countAvailableSets(ctx)
		if availableCount == setCount || !clock.Sleep(ctx, startupQuorumPollInterval) {
			return
		}
	}
}

// countAvailableSets returns as soon as all sets have a quorum. Waiting for one stalled
// server would delay the health checks of all the others.
func (s *CommandServer) countAvailableSets(ctx context.Context) (availableCount, setCount int) {
	layout := s.options.Layout.Current()
	setCount = len(layout.ListServingSets())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var votingSets [][]int
	runOnAllServers(ctx, s, func(ctx context.Context, server int) (noArguments, error) {
		sets, err := pollServer[[]int](ctx, s, server, rpc.ListVotingSets)
		mutex.Lock()
		defer mutex.Unlock()
		votingSets = append(votingSets, sets)
		availableCount = health.CountSetsWithQuorum(votingSets, layout)
		if availableCount == setCount {
			cancel()
		}
		return noArguments{}, err
	})
	return availableCount, setCount
}

func (s *CommandServer) evaluateReadiness() error {
	availableCount, setCount := s.countAvailableSets(s.ctx)
	isStarting := !s.hasBeenReady && time.Since(s.started) < time.Duration(s.startupExtension.Load())+startupGrace
	if availableCount == 0 || isStarting && availableCount < setCount {
		return fmt.Errorf("%d of %d sets have write quorum", availableCount, setCount)
	}
	if isStarting && s.hasJoiningDisk() {
		return errors.New("local disks are catching up")
	}
	if availableCount < setCount && s.isCutOff(availableCount) {
		return fmt.Errorf("this server reaches the write quorum of %d of %d sets, and most of its peers reach more", availableCount, setCount)
	}
	s.hasBeenReady = true
	return nil
}

// isCutOff reports whether most of the servers that answer reach more sets than the ownCount of this one.
// Their counts lie between two of this server's in time, so a set that fails or returns for all makes no difference.
func (s *CommandServer) isCutOff(ownCount int) bool {
	if !clock.Sleep(s.ctx, readinessMaxAge) {
		return false
	}
	peerCounts, failures := runOnAllServers(s.ctx, s, func(ctx context.Context, server int) (int, error) {
		return pollServer[int](ctx, s, server, rpc.CountAvailableSets)
	})
	var answerCount, higherCount int
	for server, peerCount := range peerCounts {
		if failures[server] != nil {
			continue
		}
		answerCount++
		if peerCount > ownCount {
			higherCount++
		}
	}
	if 2*higherCount <= answerCount {
		return false
	}
	laterCount, _ := s.countAvailableSets(s.ctx)
	return laterCount <= ownCount
}

func (s *CommandServer) reportAvailableSets(context.Context, noArguments) (int, error) {
	return *s.availableSetCount.getResult(context.Background(), func() int {
		availableCount, _ := s.countAvailableSets(s.ctx)
		return availableCount
	}), nil
}

func (s *CommandServer) hasJoiningDisk() bool {
	for _, local := range s.options.Disks.ListDisks() {
		if local.State == localdisk.Opening || local.State == localdisk.Open && !s.options.Replicas.Status(local.Set).Voting {
			return true
		}
	}
	return false
}

func (s *CommandServer) listVotingSets(context.Context, noArguments) ([]int, error) {
	var sets []int
	for _, local := range s.options.Disks.ListDisks() {
		if s.options.Replicas.Status(local.Set).Voting {
			sets = append(sets, local.Set)
		}
	}
	return sets, nil
}
