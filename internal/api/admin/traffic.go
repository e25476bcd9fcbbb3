package admin

import (
	"context"
	"slices"
	"time"

	"skerry/internal/api/metrics/traffic"
	"skerry/internal/format/rpc"
)

// trafficRequest has times in Unix seconds, by the clock of the server that asks.
type trafficRequest struct{ Since, Now int64 }

// GetTraffic adds up the requests of all reachable servers, from the Unix time since.
// A retired server counts, because it serves clients until it is switched off.
func (s *CommandServer) GetTraffic(ctx context.Context, since int64) (report traffic.Report) {
	s.repeatWhileReconnecting(ctx, func() bool {
		request := trafficRequest{Since: since, Now: time.Now().Unix()}
		samples, failures := runOnServers(ctx, s, s.options.Transport.Health().IsResponsive, func(ctx context.Context, server int) ([]traffic.Sample, error) {
			return callServer[[]traffic.Sample](ctx, s, server, rpc.ListTraffic, request)
		})
		report = traffic.MergeSamples(slices.Concat(samples...), since)
		report.MissingServerCount = len(s.listFailures(failures))
		return report.MissingServerCount == 0
	})
	return report
}

func (s *CommandServer) listLocalTraffic(_ context.Context, request trafficRequest) ([]traffic.Sample, error) {
	return s.options.Traffic.ListSamplesForClock(request.Since, request.Now), nil
}
