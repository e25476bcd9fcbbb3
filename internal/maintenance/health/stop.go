package health

import "slices"

// StopVerdict tells whether servers can stop without making any object unavailable.
type StopVerdict struct {
	Safe         bool          `json:"safe"`
	Servers      []string      `json:"servers"`
	WriteQuorum  int           `json:"write_quorum"`
	BlockingSets []BlockingSet `json:"blocking_sets"`
	// UnknownServers are those of Servers for which the status cannot tell which sets need them.
	UnknownServers []string `json:"unknown_servers,omitempty"`
	// Gateway is set if BlockingSets apply only to this server, which lacks connections to its peers.
	Gateway string `json:"gateway,omitempty"`
	// FailureTolerance is the lowest tolerance among the affected sets after the stop.
	FailureTolerance int `json:"failure_tolerance"`
}

// BlockingSet is a set that would be left with fewer complete disks than the write quorum.
type BlockingSet struct {
	Index          int `json:"index"`
	RemainingCount int `json:"remaining_count"`
	// ImpairedDisks are the set's incomplete disks on other servers.
	ImpairedDisks []DiskStatus `json:"impaired_disks"`
}

// CheckStop evaluates stopping the named servers together. Servers that are draining count as stopped.
func (c *ClusterStatus) CheckStop(servers []string) StopVerdict {
	return c.CheckStopForGateway(servers, nil)
}

// CheckStopForGateway is CheckStop for the requests through a server that has no connection to disconnectedPeers.
func (c *ClusterStatus) CheckStopForGateway(servers, disconnectedPeers []string) StopVerdict {
	verdict := StopVerdict{
		Servers: servers, WriteQuorum: c.WriteQuorum, FailureTolerance: c.ParityCount, BlockingSets: []BlockingSet{},
	}
	isConnected := func(disk *DiskStatus) bool { return !slices.Contains(disconnectedPeers, disk.Server) }
	isStopping := func(disk *DiskStatus) bool { return isConnected(disk) && slices.Contains(servers, disk.Server) }
	disksBySet := c.groupDisksBySet()
	for _, current := range c.Sets {
		disks := disksBySet[current.Index]
		if disks.count(isStopping) == 0 {
			continue
		}
		// Only its reads and deletions are at stake if the set already refuses new data.
		isUsable := (*DiskStatus).canServeAnyRequest
		if current.Outage == NoSpace {
			isUsable = (*DiskStatus).isComplete
		}
		set := BlockingSet{Index: current.Index}
		for _, disk := range slices.DeleteFunc(disks, isStopping) {
			if !isConnected(disk) {
				unreachable := *disk
				unreachable.State = DiskUnreachable
				set.ImpairedDisks = append(set.ImpairedDisks, unreachable)
			} else if isUsable(disk) && !c.isDraining(disk.Server) {
				set.RemainingCount++
			} else {
				set.ImpairedDisks = append(set.ImpairedDisks, *disk)
			}
		}
		tolerance := min(current.FailureTolerance, max(0, set.RemainingCount-c.WriteQuorum))
		verdict.FailureTolerance = min(verdict.FailureTolerance, tolerance)
		if set.RemainingCount < c.WriteQuorum {
			verdict.BlockingSets = append(verdict.BlockingSets, set)
		}
	}
	for _, name := range servers {
		if !c.knowsServerSets(name) {
			verdict.UnknownServers = append(verdict.UnknownServers, name)
			verdict.FailureTolerance = 0
		}
	}
	verdict.Safe = len(verdict.BlockingSets) == 0 && len(verdict.UnknownServers) == 0
	return verdict
}

// knowsServerSets reports whether c has every set that needs the named server.
func (c *ClusterStatus) knowsServerSets(name string) bool {
	server := c.FindServer(name)
	if server == nil {
		return slices.Contains(c.Layout.RetiredServers, name)
	}
	for _, set := range c.Sets {
		if slices.ContainsFunc(server.Disks, func(disk DiskStatus) bool { return disk.Set == set.Index }) {
			return true
		}
	}
	// The server is joining in this layout. Only a quorum shows that no later layout has activated it.
	return !slices.ContainsFunc(c.Sets, func(set SetStatus) bool { return set.Outage == NoQuorum }) &&
		!slices.ContainsFunc(c.Servers, func(other ServerStatus) bool { return other.LayoutEpoch > c.Layout.Epoch })
}

func (c *ClusterStatus) isDraining(name string) bool {
	return slices.ContainsFunc(c.Servers, func(s ServerStatus) bool { return s.Name == name && s.State == ServerDraining })
}
