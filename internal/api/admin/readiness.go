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
)

type readiness struct {
	err     error
	checked time.Time
}

// CheckReadiness returns nil if this server can serve requests, or else the
// reason. After startup one set with quorum suffices, because a load balancer
// would otherwise remove every server when a single set fails.
func (s *CommandServer) CheckReadiness() error {
	if s.isDraining() {
		return errors.New("the server is draining")
	}
	_, err, _ := s.readinessChecks.Do("", func() (any, error) {
		if time.Since(s.readiness.checked) >= readinessMaxAge {
			s.readiness = readiness{err: s.evaluateReadiness(), checked: time.Now()}
			s.hasBeenReady = s.hasBeenReady || s.readiness.err == nil
		}
		return nil, s.readiness.err
	})
	return err
}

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
		sets, err := callServer[[]int](ctx, s, server, rpc.ListVotingSets, noArguments{})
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
	isStarting := !s.hasBeenReady && time.Since(s.started) < startupGrace
	if availableCount == 0 || isStarting && availableCount < setCount {
		return fmt.Errorf("%d of %d sets have write quorum", availableCount, setCount)
	}
	if isStarting && s.hasJoiningDisk() {
		return errors.New("local disks are catching up")
	}
	return nil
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
