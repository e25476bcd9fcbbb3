package health

import "skerry/internal/format/diskset"

// Overview is the part of a ClusterStatus that the metrics need. It has nothing about single disks but two flags.
type Overview struct {
	State             State                  `json:"state"`
	ServerStates      map[string]ServerState `json:"server_states"`
	FirstOnlineServer string                 `json:"first_online_server"`
	ProblemCounts     map[ProblemKind]int    `json:"problem_counts"`
	Sets              []SetStatus            `json:"sets"`
	// HealingDisks and SlowDisks have the positions of those disks, by set. A disk cannot tell either by itself.
	HealingDisks      map[int]diskset.Mask `json:"healing_disks"`
	SlowDisks         map[int]diskset.Mask `json:"slow_disks"`
	Layout            LayoutStatus         `json:"layout"`
	CriticalRackCount int                  `json:"critical_rack_count"`
	Space             SpaceSummary         `json:"space"`
}

// NewOverview returns an Overview that shares memory with c.
func (c *ClusterStatus) NewOverview() *Overview {
	o := &Overview{
		State: c.State, ServerStates: map[string]ServerState{}, ProblemCounts: c.CountProblems(), Sets: c.Sets,
		HealingDisks: map[int]diskset.Mask{}, SlowDisks: map[int]diskset.Mask{}, Layout: c.Layout, CriticalRackCount: len(c.Racks.CriticalRacks),
	}
	o.Layout.Moves, o.Space = nil, c.Space
	for _, server := range c.Servers {
		o.ServerStates[server.Name] = server.State
		if o.FirstOnlineServer == "" && server.State == ServerOnline {
			o.FirstOnlineServer = server.Name
		}
	}
	for disk := range c.AllDisks() {
		if disk.State == DiskHealing {
			o.HealingDisks[disk.Set] |= diskset.MaskOf(disk.Position)
		}
		if disk.Slow {
			o.SlowDisks[disk.Set] |= diskset.MaskOf(disk.Position)
		}
	}
	return o
}

// MarkDisks adds to a server's own description what only a comparison with its peers shows.
func (o *Overview) MarkDisks(server *ServerStatus) {
	for index := range server.Disks {
		disk := &server.Disks[index]
		disk.Slow = o.SlowDisks[disk.Set].Has(disk.Position)
		if disk.State == DiskOnline && o.HealingDisks[disk.Set].Has(disk.Position) {
			disk.State = DiskHealing
		}
	}
}
