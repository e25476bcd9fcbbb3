package admin

import (
	"context"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/quorum"
	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/codec"
)

// UsageReport describes what each bucket stores.
type UsageReport struct {
	Buckets []BucketUsage `json:"buckets"`
}

// BucketUsage describes one bucket.
type BucketUsage struct {
	Bucket string `json:"bucket"`
	codec.Usage
	// QuotaBytes is nil without a quota.
	QuotaBytes *int64 `json:"quota_bytes"`
	// IsPublic means that the bucket's policy and public access block allow some request without a signature.
	IsPublic bool `json:"public,omitempty"`
}

// QuotaRequest sets the quota of a bucket, or removes it if QuotaBytes is nil.
type QuotaRequest struct {
	Bucket     string `json:"bucket"`
	QuotaBytes *int64 `json:"quota_bytes"`
}

// setUsageRequest selects all buckets if Buckets is nil.
type setUsageRequest struct {
	Set     int      `json:"set"`
	Buckets []string `json:"buckets"`
	// MustBeCurrent forbids a cached result.
	MustBeCurrent bool `json:"must_be_current,omitempty"`
	// MustBeCaughtUp excludes a disk that votes although it has missed writes.
	MustBeCaughtUp bool `json:"must_be_caught_up,omitempty"`
}

// ReportUsage returns the usage, quota and exposure of every bucket.
func (s *CommandServer) ReportUsage(ctx context.Context) (UsageReport, error) {
	report := UsageReport{Buckets: []BucketUsage{}}
	usage, err := s.MeasureUsage(ctx, nil, false)
	if err != nil {
		return report, err
	}
	limits, err := s.options.Buckets.ListQuotas(ctx)
	if err != nil {
		return report, err
	}
	policyRevisions, err := s.options.Buckets.ListConfigurations(ctx, recordname.KindAccess)
	if err != nil {
		return report, err
	}
	buckets, _, err := s.options.Buckets.ListBuckets(ctx, "", "", math.MaxInt)
	for _, bucket := range buckets {
		entry := BucketUsage{Bucket: bucket.Name, Usage: usage[bucket.Name]}
		if maxBytes, isLimited := limits[bucket.Name]; isLimited {
			entry.QuotaBytes = &maxBytes
		}
		if _, hasDocument := policyRevisions[bucket.Name]; hasDocument {
			if entry.IsPublic, err = s.isBucketPublic(ctx, bucket.Name); err != nil {
				return report, err
			}
		}
		report.Buckets = append(report.Buckets, entry)
	}
	return report, err
}

func (s *CommandServer) isBucketPublic(ctx context.Context, bucket string) (bool, error) {
	if !codec.HasBucketSyntax(bucket) {
		return false, nil
	}
	stored, err := s.options.Buckets.ReadAccess(ctx, bucket)
	if err != nil {
		return false, err
	}
	decoded, err := policy.DecodeBucketAccess(stored.Document)
	return decoded.AdmitsAnonymous(), err
}

// SetQuota stores a quota and returns the bucket's usage.
func (s *CommandServer) SetQuota(ctx context.Context, request QuotaRequest) (BucketUsage, error) {
	if request.QuotaBytes != nil && *request.QuotaBytes <= 0 {
		return BucketUsage{}, fmt.Errorf("%w: a quota of %d bytes is not positive", ErrInvalidRequest, *request.QuotaBytes)
	}
	// Measuring first refuses a quota that could not be enforced yet.
	usage, err := s.MeasureUsage(ctx, []string{request.Bucket}, false)
	if err != nil {
		return BucketUsage{}, err
	}
	isPublic, err := s.isBucketPublic(ctx, request.Bucket)
	if err != nil {
		return BucketUsage{}, err
	}
	if err := s.options.Buckets.SetQuota(ctx, request.Bucket, request.QuotaBytes); err != nil {
		return BucketUsage{}, err
	}
	// A server that misses this call reads the quota at its next measurement.
	// A retired server that still runs admits writes too.
	runOnServers(ctx, s, func(int) bool { return true }, func(ctx context.Context, server int) (noArguments, error) {
		return callServer[noArguments](ctx, s, server, rpc.RefreshQuotas, noArguments{})
	})
	return BucketUsage{Bucket: request.Bucket, Usage: usage[request.Bucket], QuotaBytes: request.QuotaBytes, IsPublic: isPublic}, nil
}

func (s *CommandServer) refreshLocalQuotas(ctx context.Context, _ noArguments) (noArguments, error) {
	s.options.Quotas.Refresh(ctx)
	return noArguments{}, nil
}

// MeasureUsage adds up the counters of one disk of each set, for buckets or, if that is nil, for all.
// The disks may reuse a recent result unless mustBeCurrent.
func (s *CommandServer) MeasureUsage(ctx context.Context, buckets []string, mustBeCurrent bool) (map[string]codec.Usage, error) {
	sets := s.options.Replicas.Sets().ListServing()
	usageBySet := make([]map[string]codec.Usage, len(sets))
	group, ctx := errgroup.WithContext(ctx)
	for index, set := range sets {
		group.Go(func() (err error) {
			usageBySet[index], err = s.measureSet(ctx, set, setUsageRequest{Set: set.Index, Buckets: buckets, MustBeCurrent: mustBeCurrent})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	total := map[string]codec.Usage{}
	for _, byBucket := range usageBySet {
		for bucket, usage := range byBucket {
			total[bucket] = total[bucket].Add(usage)
		}
	}
	return total, nil
}

// measureSet prefers a disk that has missed no write. Without one, it accepts any that votes.
func (s *CommandServer) measureSet(ctx context.Context, set *quorum.Set, request setUsageRequest) (map[string]codec.Usage, error) {
	strictRequest := request
	strictRequest.MustBeCaughtUp = true
	if usage, err := s.readFirstUsage(ctx, set, strictRequest); err == nil {
		return usage, nil
	}
	return s.readFirstUsage(ctx, set, request)
}

// readFirstUsage asks the disks in an order that all servers share, so that they share one disk's cached result. Full disks come last.
func (s *CommandServer) readFirstUsage(ctx context.Context, set *quorum.Set, request setUsageRequest) (map[string]codec.Usage, error) {
	var positions, fullPositions []int
	for offset := range set.DiskCount {
		if position := (set.Index + offset) % set.DiskCount; set.Health[position].IsFull() {
			fullPositions = append(fullPositions, position)
		} else {
			positions = append(positions, position)
		}
	}
	lastErr := errors.New("no server is responsive")
	for _, position := range append(positions, fullPositions...) {
		if !set.ResponsivePositions().Has(position) {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, queryTimeout)
		usage, err := callServer[map[string]codec.Usage](callContext, s, set.Servers[position], rpc.ReadUsage, request)
		cancel()
		if err == nil {
			return usage, nil
		}
		lastErr = fmt.Errorf("%s: %w", s.getServerName(set.Servers[position]), err)
	}
	return nil, fmt.Errorf("no disk of set %d can report its usage: %w", set.Index, lastErr)
}

func (s *CommandServer) readLocalUsage(ctx context.Context, request setUsageRequest) (map[string]codec.Usage, error) {
	replicas := s.options.Replicas
	if request.Set < 0 || request.Set >= len(replicas.Sets().ListAll()) {
		return nil, fmt.Errorf("%w: unknown set %d", ErrInvalidRequest, request.Set)
	}
	store, status := replicas.Store(request.Set), replicas.Status(request.Set)
	if store == nil || !status.Voting || request.MustBeCaughtUp && !status.IsCaughtUp {
		return nil, errors.New("the disk is offline or catching up")
	}
	if request.MustBeCurrent {
		if err := store.ExpireCachedAccounts(ctx); err != nil {
			return nil, err
		}
	}
	accounts, err := s.options.ReadAccounts(ctx, store)
	all := codec.SumAccounts(accounts)
	if request.Buckets == nil {
		return all, err
	}
	selected := map[string]codec.Usage{}
	for _, bucket := range request.Buckets {
		selected[bucket] = all[bucket]
	}
	return selected, err
}
