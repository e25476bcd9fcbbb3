package console

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/health"
)

const contendedKeyCount = 8

// queryHandler answers the requests that the page polls.
type queryHandler struct{ admin *admin.Service }

type statusReply struct {
	*health.ClusterStatus
	HealingDisks []healingDisk `json:"healing_disks"`
}

type healingDisk struct {
	*health.DiskStatus
	Progress float64       `json:"progress"`
	ETA      time.Duration `json:"eta_ns"`
}

func (q queryHandler) serveStatus(w http.ResponseWriter, r *http.Request) {
	reply := statusReply{ClusterStatus: q.admin.GetStatus(r.Context()), HealingDisks: []healingDisk{}}
	for disk := range reply.AllDisks() {
		if disk.State == health.DiskHealing {
			reply.HealingDisks = append(reply.HealingDisks, healingDisk{disk, disk.ComputeProgress(), disk.EstimateRemainingTime()})
		}
	}
	admin.WriteResult(w, reply, nil)
}

func (q queryHandler) serveTraffic(w http.ResponseWriter, r *http.Request) {
	parameter := cmp.Or(r.URL.Query().Get("since"), "0")
	since, err := strconv.ParseInt(parameter, 10, 64)
	if err != nil {
		http.Error(w, fmt.Sprintf("since=%q is not a Unix time in seconds", parameter), http.StatusBadRequest)
		return
	}
	admin.WriteResult(w, q.admin.GetTraffic(r.Context(), since), nil)
}

func (q queryHandler) serveContention(w http.ResponseWriter, r *http.Request) {
	report, err := q.admin.ListLocks(r.Context(), admin.LockRequest{Limit: contendedKeyCount, Contended: true})
	admin.WriteResult(w, report, err)
}
