package health

import (
	"maps"
	"slices"
)

// RackStatus tells whether the cluster survives the loss of a rack.
type RackStatus struct {
	RackCount int `json:"rack_count"`
	// UnlabeledCount is the number of servers without a rack label.
	UnlabeledCount int `json:"unlabeled_count"`
	// SurvivesLoss means that all servers have a label, and that any one rack can fail now without a request failing.
	SurvivesLoss bool `json:"survives_loss"`
	// CriticalRacks cannot fail now, because of their share of a set or because other disks are impaired.
	CriticalRacks []string `json:"critical_racks"`
}

func (c *ClusterStatus) summarizeRacks() RackStatus {
	serversByRack := map[string][]string{}
	for _, server := range c.Servers {
		serversByRack[server.Rack] = append(serversByRack[server.Rack], server.Name)
	}
	status := RackStatus{UnlabeledCount: len(serversByRack[""]), CriticalRacks: []string{}}
	delete(serversByRack, "")
	status.RackCount = len(serversByRack)
	for _, rack := range slices.Sorted(maps.Keys(serversByRack)) {
		if !c.CheckStop(serversByRack[rack]).Safe {
			status.CriticalRacks = append(status.CriticalRacks, rack)
		}
	}
	status.SurvivesLoss = status.UnlabeledCount == 0 && len(status.CriticalRacks) == 0
	return status
}
