package admin

import (
	"context"
	"fmt"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/localdisk"
)

// Disks may be mounted in any order, and only a readable one tells its set. So each disk stores the path at which
// every other disk of its set was last open. It stores nothing for one that has always had the layout's path.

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
	stored := diskPaths{}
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
		if path != "" && path != previous && !isImplied {
			_ = local.Store.SetState(name, []byte(path)) // The announcement is repeated.
		}
		stored[local.Set] = string(local.Store.State(name))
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
