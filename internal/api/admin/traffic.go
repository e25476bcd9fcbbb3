package admin

import (
	"context"
	"slices"

	"skerry/internal/api/metrics/traffic"
)

// GetTraffic adds up the requests of all reachable servers, from the Unix time since.
func (s *Service) GetTraffic(ctx context.Context, since int64) traffic.Report {
	samples, _ := callAllServers[[]traffic.Sample](ctx, s, methodListTraffic, since)
	return traffic.MergeSamples(slices.Concat(samples...), since)
}

func (s *Service) listLocalTraffic(_ context.Context, since int64) ([]traffic.Sample, error) {
	return s.options.Traffic.ListSamples(since), nil
}
