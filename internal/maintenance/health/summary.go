package health

import (
	"iter"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
)

// AllDisks iterates over the disks of all servers.
func (c *ClusterStatus) AllDisks() iter.Seq[*DiskStatus] {
	return func(yield func(*DiskStatus) bool) {
		for _, server := range c.Servers {
			for index := range server.Disks {
				if !yield(&server.Disks[index]) {
					return
				}
			}
		}
	}
}

// FindServer returns the server with the given name, or nil if it is unknown or retired.
func (c *ClusterStatus) FindServer(name string) *ServerStatus {
	if index := slices.IndexFunc(c.Servers, func(server ServerStatus) bool { return server.Name == name }); index >= 0 {
		return &c.Servers[index]
	}
	return nil
}

// Summarize derives the state of every set from what the servers report about themselves.
func Summarize(layout *topology.Topology, servers []ServerStatus, now time.Time) *ClusterStatus {
	geometry := layout.Geometry
	c := &ClusterStatus{
		State: Healthy, Time: now, Servers: servers, FailureTolerance: geometry.ParityCount,
		SetSize: geometry.DiskCount, ParityCount: geometry.ParityCount, WriteQuorum: geometry.WriteQuorum(),
	}
	disksBySet := c.groupDisksBySet()
	for _, index := range layout.ListServingSets() {
		disks := disksBySet[index]
		disks.markLagging(geometry.ParityCount)
		disks.markSlow(func(d *DiskStatus) time.Duration { return d.ReadLatency })
		disks.markSlow(func(d *DiskStatus) time.Duration { return d.FsyncLatency })
		set := disks.summarize(index, geometry)
		c.Sets = append(c.Sets, set)
		c.State = selectWorseState(c.State, set.State)
		c.FailureTolerance = min(c.FailureTolerance, set.FailureTolerance)
	}
	if FindEpochWithMoreSets(layout, servers) != 0 {
		c.State = selectWorseState(c.State, Degraded)
	}
	c.sumHealing()
	c.sumCapacity()
	c.Space = summarizeSpace(disksBySet)
	c.Layout = c.summarizeLayout(layout)
	c.Racks = c.summarizeRacks()
	c.diagnose()
	return c
}

func (c *ClusterStatus) groupDisksBySet() map[int]setDisks {
	sets := map[int]setDisks{}
	for disk := range c.AllDisks() {
		sets[disk.Set] = append(sets[disk.Set], disk)
	}
	return sets
}

func selectWorseState(a, b State) State {
	states := ListStates()
	return states[max(slices.Index(states, a), slices.Index(states, b))]
}

func (c *ClusterStatus) sumCapacity() {
	countedFilesystems := map[string]bool{}
	for disk := range c.AllDisks() {
		c.UsedBytes += disk.UsedBytes
		if disk.Filesystem == "" || !countedFilesystems[disk.Filesystem] {
			countedFilesystems[disk.Filesystem] = true
			c.CapacityBytes += disk.CapacityBytes
			c.FreeBytes += disk.FreeBytes
		}
	}
}

func (c *ClusterStatus) sumHealing() {
	h := &c.Healing
	var etas []time.Duration
	for disk := range c.AllDisks() {
		h.UnrepairableCount += disk.Heal.UnrepairableCount
		h.PendingSweeps += disk.Heal.Sweep.PendingRequests
		if disk.State != DiskHealing {
			continue
		}
		h.DiskCount++
		if disk.Heal.Progress == nil {
			h.UnknownCount++
		}
		h.RemainingObjects += disk.Heal.RemainingObjects
		h.RemainingBytes += disk.Heal.RemainingBytes
		h.ObjectsPerSecond += disk.Heal.ObjectsPerSecond
		h.BytesPerSecond += disk.Heal.BytesPerSecond
		etas = append(etas, disk.Heal.ETA)
	}
	if len(etas) > 0 && !slices.Contains(etas, 0) {
		h.ETA = slices.Max(etas)
	}
}
