package admin

import (
	"context"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/health"
)

const (
	// reportMaxAge is how long scrapes and consoles share one report about the cluster.
	reportMaxAge = 2 * time.Second
	// overviewTimeout is below Prometheus's default timeout of a scrape.
	overviewTimeout = 8 * time.Second
	// maxOverviewCount bounds the servers that gather a status for the scrapes of all.
	maxOverviewCount = 2
	// contendedKeyCount is the length of the console's list.
	contendedKeyCount = 8
)

// recentStatus is one result of GetStatus. silentServers are those that this server took for silent before it.
type recentStatus struct {
	status        *health.ClusterStatus
	overview      *health.Overview
	silentServers []int
}

// recentReports holds the reports that scrapes and consoles share.
type recentReports struct {
	status     sharedResult[recentStatus]
	load       sharedResult[LoadReport]
	contention sharedResult[LockReport]
}

func isReportOutdated[T any](_ *T, age time.Duration) bool { return age >= reportMaxAge }

// GetRecentStatus is GetStatus, but its result may be reportMaxAge old unless a server has left or returned since.
func (s *CommandServer) GetRecentStatus() *health.ClusterStatus { return s.getRecentStatus().status }

// GetRecentLoad is GetLoad, but its result may be reportMaxAge old.
func (s *CommandServer) GetRecentLoad() LoadReport {
	return *s.reports.load.getResultUnless(context.Background(), isReportOutdated, func() LoadReport { return s.GetLoad(s.ctx) })
}

// ListRecentContention returns the most contended keys, as of up to reportMaxAge ago.
func (s *CommandServer) ListRecentContention() LockReport {
	return *s.reports.contention.getResultUnless(context.Background(), isReportOutdated, func() LockReport {
		report, _ := s.ListLocks(s.ctx, LockRequest{Limit: contendedKeyCount, Contended: true}) // The request is valid.
		return report
	})
}

func (s *CommandServer) getRecentStatus() *recentStatus {
	listSilentServers := func() []int {
		isHeard := func(server int) bool { return !s.isSilent(server) }
		return slices.DeleteFunc(slices.Clone(s.options.Layout.Current().ListMembers()), isHeard)
	}
	isOutdated := func(previous *recentStatus, age time.Duration) bool {
		return age >= reportMaxAge || !slices.Equal(previous.silentServers, listSilentServers())
	}
	return s.reports.status.getResultUnless(context.Background(), isOutdated, func() recentStatus {
		silentServers := listSilentServers()
		status := s.GetStatus(s.ctx)
		return recentStatus{status: status, overview: status.NewOverview(), silentServers: silentServers}
	})
}

func (s *CommandServer) isSilent(server int) bool {
	peers := s.options.Transport
	return server >= peers.CountServers() || server != peers.Self() && peers.Health().IsSilent(server)
}

func (s *CommandServer) reportOverview(context.Context, noArguments) (*health.Overview, error) {
	return s.getRecentStatus().overview, nil
}

// GetOverview describes the cluster as of up to reportMaxAge ago, or returns nil if no server does so in time. All servers
// ask the same one, so that a scrape costs one message. If that server misses some that this one reaches, it asks the next.
func (s *CommandServer) GetOverview(ctx context.Context) (best *health.Overview) {
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	const selectionHash = 0
	candidates := s.options.Transport.ListResponsiveServers(format.Protocol6)
	responsive := s.options.Transport.ListResponsiveServers(0)
	fewestMissedCount := len(responsive) + 1
	for overviewCount := 0; overviewCount < maxOverviewCount && fewestMissedCount > 0 && len(candidates) > 0 && ctx.Err() == nil; {
		selected := s.options.Transport.SelectServer(candidates, selectionHash)
		candidates = slices.DeleteFunc(candidates, func(server int) bool { return server == selected })
		overview, err := pollServer[health.Overview](ctx, s, selected, rpc.GetOverview)
		if err != nil {
			continue
		}
		overviewCount++
		missedCount := 0
		for _, server := range responsive {
			if overview.ServerStates[topology.FormatServerName(server)] == health.ServerUnreachable {
				missedCount++
			}
		}
		if missedCount < fewestMissedCount {
			best, fewestMissedCount = &overview, missedCount
		}
	}
	return best
}

// GetLocalLayout returns the layout that this server uses.
func (s *CommandServer) GetLocalLayout() *topology.Topology { return s.options.Layout.Current() }
