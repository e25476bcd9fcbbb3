package console

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

	"skerry/internal/api/admin"
)

// queryHandler answers the requests that the page polls.
type queryHandler struct{ admin *admin.CommandServer }

func (q queryHandler) serveStatus(w http.ResponseWriter, _ *http.Request) {
	admin.WriteResult(w, q.admin.GetRecentStatus(), nil)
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

// loadReply has one summary for each kind of resource that is saturated on some server.
type loadReply struct {
	Saturated          []admin.LoadSummary `json:"saturated"`
	MissingServerCount int                 `json:"missing_server_count"`
}

func (q queryHandler) serveLoad(w http.ResponseWriter, _ *http.Request) {
	admin.WriteResult(w, newLoadReply(q.admin.GetRecentLoad()), nil)
}

func newLoadReply(report admin.LoadReport) loadReply {
	reply := loadReply{Saturated: []admin.LoadSummary{}, MissingServerCount: len(report.Failures)}
	for _, summary := range report.Summarize() {
		if len(summary.Saturated) > 0 {
			reply.Saturated = append(reply.Saturated, summary)
		}
	}
	return reply
}

func (q queryHandler) serveContention(w http.ResponseWriter, _ *http.Request) {
	admin.WriteResult(w, q.admin.ListRecentContention(), nil)
}
