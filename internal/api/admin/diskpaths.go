package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/localdisk"
)

// Disks may be mounted in any order, and only a readable one tells its set. So each disk stores the path at which
// every other disk of its set was last open. It stores nothing for one that has always had the layout's path.

const (
	pathPollInterval = 500 * time.Millisecond
	// maxPathExchangeInterval bounds how long a new or returning disk lacks the paths of its peers.
	maxPathExchangeInterval = 30 * time.Second
)

// diskPaths holds paths of one server's disks, by set.
type diskPaths = map[int]string

// pathAnnouncement lists the open disks of Server.
type pathAnnouncement struct {
	Server int       `json:"server"`
	Paths  diskPaths `json:"paths"`
}

func formatPathStateName(position int) string { return fmt.Sprint("path/", position) }

// recordDiskPaths returns the stored path, or "", for each set of the announcing server whose local disk is open.
func (s *CommandServer) recordDiskPaths(_ context.Context, announced pathAnnouncement) (diskPaths, error) {
	layout := s.options.Layout.Current()
	stored, isOpening := diskPaths{}, s.options.Disks.IsOpeningFormattedDisk()
	for _, local := range s.options.Disks.ListDisks() {
		if local.Store == nil || local.Set >= len(layout.Sets) {
			continue
		}
		position, isMember := layout.Sets[local.Set].FindPosition(announced.Server)
		if !isMember {
			continue
		}
		name := formatPathStateName(position)
		previous, path := string(local.Store.State(name)), announced.Paths[local.Set]
		isImplied := previous == "" && path == findLayoutPath(layout, local.Set, position)
		hasOtherSet := path == "" && slices.Contains(slices.Collect(maps.Values(announced.Paths)), previous)
		if hasOtherSet || path != "" && path != previous && !isImplied {
			_ = local.Store.SetState(name, []byte(path)) // The announcement is repeated.
		}
		stored[local.Set] = string(local.Store.State(name))
	}
	if isOpening && len(stored) == 0 {
		return nil, errors.New("no disk of the server is open yet")
	}
	return stored, nil
}

func findLayoutPath(layout *topology.Topology, set, position int) string {
	ref := layout.Sets[set].Disks[position]
	return layout.Servers[ref.Server].Disks[ref.Disk]
}

// readPeerPaths returns the paths that store holds, by position.
func readPeerPaths(store *disk.Store, diskCount int) map[int]string {
	paths := map[int]string{}
	for position := range diskCount {
		if path := store.State(formatPathStateName(position)); len(path) > 0 {
			paths[position] = string(path)
		}
	}
	return paths
}

// selectCommonPath returns the most frequent of paths other than "". A disk that was away may hold an older one.
func selectCommonPath(paths []string) (selected string) {
	counts := map[string]int{}
	for _, path := range paths {
		if path != "" {
			counts[path]++
		}
		if counts[path] > counts[selected] {
			selected = path
		}
	}
	return selected
}

func (s *CommandServer) listOpenPaths() diskPaths {
	paths := diskPaths{}
	for _, local := range s.options.Disks.ListDisks() {
		if local.State == localdisk.Open {
			paths[local.Set] = local.Path
		}
	}
	return paths
}

// exchangeDiskPaths announces openPaths, and passes the paths that the peers hold to the disk manager.
func (s *CommandServer) exchangeDiskPaths(ctx context.Context, openPaths diskPaths) (hasReachedMajority bool) {
	request := pathAnnouncement{Server: s.options.Transport.Self(), Paths: openPaths}
	replies, failures := callAllServers[diskPaths](ctx, s, rpc.ExchangeDiskPaths, request)
	reported := map[int][]string{}
	for _, reply := range replies {
		for set, path := range reply {
			reported[set] = append(reported[set], path)
		}
	}
	for _, set := range slices.Sorted(maps.Keys(reported)) {
		if path := selectCommonPath(reported[set]); path != "" {
			s.options.Disks.SetLastPath(set, path)
		}
	}
	return s.hasReachedMajority(failures)
}

// hasReachedMajority counts the servers of this one's group, because no others store its paths.
func (s *CommandServer) hasReachedMajority(failures []error) bool {
	layout, self := s.options.Layout.Current(), s.options.Transport.Self()
	peers := layout.ListGroup(self)
	if len(peers) == 1 {
		peers = layout.ListMembers() // The layout has no sets for this server yet.
	}
	failedCount := 0
	for _, server := range peers {
		if server >= len(failures) || failures[server] != nil {
			failedCount++
		}
	}
	return 2*failedCount < len(peers)
}

// FetchDiskPaths is localdisk.Options.FetchLastPaths. A server that has just started first has to connect to its peers.
func (s *CommandServer) FetchDiskPaths(ctx context.Context) error {
	for !s.exchangeDiskPaths(ctx, nil) {
		if time.Since(s.started) >= connectTimeout || !clock.Sleep(ctx, connectRetryInterval) {
			return errors.New("most servers are unreachable or still opening their disks")
		}
	}
	return nil
}

// StartPathExchange announces the paths of the open disks after each change, and then ever less often, until Close.
func (s *CommandServer) StartPathExchange() {
	s.startCall(func() {
		var announced diskPaths
		var nextExchange time.Time
		backoff := clock.Backoff{Min: pathPollInterval, Max: maxPathExchangeInterval}
		for clock.Sleep(s.ctx, pathPollInterval) {
			if current := s.listOpenPaths(); !maps.Equal(current, announced) {
				announced = current
				backoff.Reset()
			} else if time.Now().Before(nextExchange) {
				continue
			}
			s.exchangeDiskPaths(s.ctx, announced)
			nextExchange = time.Now().Add(backoff.NextDelay())
		}
	})
}

// assignUnreachableDisks gives the disks of unreachable servers the sets that their peers report, and removes those reports.
func assignUnreachableDisks(layout *topology.Topology, servers []health.ServerStatus) {
	reported := map[diskPosition][]string{}
	for _, server := range servers {
		for index, reporter := range server.Disks {
			for position, path := range reporter.PeerPaths {
				peer := diskPosition{Set: reporter.Set, Position: position}
				reported[peer] = append(reported[peer], path)
			}
			server.Disks[index].PeerPaths = nil
		}
	}
	for id, server := range servers {
		if server.State != health.ServerUnreachable {
			continue
		}
		var sets []int
		lastPaths := diskPaths{}
		for _, unreachable := range server.Disks {
			sets = append(sets, unreachable.Set)
			lastPaths[unreachable.Set] = selectCommonPath(reported[diskPosition{Set: unreachable.Set, Position: unreachable.Position}])
		}
		for index, set := range localdisk.OrderSets(sets, layout.Servers[id].Disks, lastPaths) {
			server.Disks[index].Set = set
			server.Disks[index].Position, _ = layout.Sets[set].FindPosition(id)
		}
	}
}
