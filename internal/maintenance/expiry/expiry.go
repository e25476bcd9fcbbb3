// Package expiry schedules the passes that apply the buckets' lifecycle rules.
//
// Each set is served by one of its servers. The choice needs no agreement, and the progress is stored
// only on that server: every deletion is conditional, so a duplicate or restarted pass only repeats reads.
package expiry

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/cluster/quorum"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/disk"
)

const (
	// pollInterval is how soon new rules apply, a failed page is retried, and a failed server's sets are taken over.
	pollInterval = 20 * time.Second
	// idleFactor is the ratio of a server's time between passes to its time in them; see computePassDelay.
	idleFactor      = 1000
	minPassInterval = time.Minute
	day             = 24 * time.Hour
	// bulkDutyCycle paces the removal of a hot key's versions, which falls behind its writers at the duty cycle of a busy set.
	bulkDutyCycle = 0.5
	// warningInterval limits the log during an outage, in which every job fails.
	warningInterval = 10 * time.Minute
)

// Pass applies one version of a bucket's lifecycle rules to the keys of one set.
type Pass interface {
	// ExpirePage deletes the expired objects or uploads of the next page.
	ExpirePage(ctx context.Context) error
	// HasRemovedInBulk reports whether the last page has removed many versions with few writes. That costs a small part of the writes that added them.
	HasRemovedInBulk() bool
	// GetPosition returns the start of the next page, or "" if no page remains.
	GetPosition() string
	// Resume makes a new pass continue at the position of an earlier one. It ignores "".
	Resume(position string)
}

// Options are the dependencies of a Scheduler.
type Options struct {
	Sets *quorum.Sets
	// FindStore returns this server's disk of set, or nil.
	FindStore func(set int) *disk.Store
	// ListRuleRevisions returns, by bucket, a revision that changes with the bucket's lifecycle rules.
	ListRuleRevisions func(ctx context.Context) (map[string]string, error)
	// BeginPass starts to apply the current rules of bucket to the keys of set.
	BeginPass func(ctx context.Context, set int, bucket string) (Pass, error)
	Pacer     *pace.Pacer
	Logger    *slog.Logger
}

// Scheduler runs one server's lifecycle passes.
type Scheduler struct {
	options Options
	cancel  context.CancelFunc
	running sync.WaitGroup
	// failures is the result of ListFailures.
	failures atomic.Pointer[map[string]error]

	// Only the goroutine of run uses the remaining fields.
	jobs            []*job
	warnings        rate.Sometimes
	listingFailures failureStreak
}

// jobKey includes the revision of the rules, so that a change starts a new pass.
type jobKey struct {
	set              int
	bucket, revision string
}

type job struct {
	jobKey
	dueAt  time.Time
	pass   Pass          // nil between passes
	worked time.Duration // in the current pass
	// startTime is that of the current pass, by the clock of the set.
	startTime time.Time
	// failures ends with a pass that has no error. hasPassFailed describes the current pass.
	failures      failureStreak
	hasPassFailed bool
	// isResumed means that the current pass began at a stored position, which may be of any age.
	isResumed bool
}

func (j *job) endPass() {
	if !j.hasPassFailed {
		j.failures = failureStreak{}
	}
	j.pass = nil
	j.worked = 0
	j.hasPassFailed = false
}

// NewScheduler returns a Scheduler that runs no pass until Start.
func NewScheduler(options Options) *Scheduler {
	return &Scheduler{options: options, warnings: rate.Sometimes{Interval: warningInterval}}
}

// Start begins the periodic passes.
func (s *Scheduler) Start() {
	ctx, cancel := context.WithCancel(fair.WithOwner(context.Background(), fair.Expiry))
	s.cancel = cancel
	s.running.Go(func() { s.run(ctx) })
}

// Close stops a started Scheduler and waits for it.
func (s *Scheduler) Close() {
	s.cancel()
	s.running.Wait()
}

func (s *Scheduler) run(ctx context.Context) {
	nextPoll := time.Now().Add(pollInterval)
	for clock.Sleep(ctx, time.Until(nextPoll)) {
		// Listing the rules needs every set. Without it, the known jobs continue.
		if err := s.refreshJobs(ctx); err != nil {
			s.reportFailure(ctx, err)
			s.listingFailures.addFailure(err)
		} else {
			s.listingFailures = failureStreak{}
		}
		nextPoll = time.Now().Add(pollInterval)
		s.runDueJobs(ctx, nextPoll)
		s.publishFailures()
	}
}

func (s *Scheduler) reportFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		s.warnings.Do(func() { s.options.Logger.Warn("lifecycle expiry failed and will be retried", "cause", err) })
	}
}

// refreshJobs keeps one job for each bucket with rules and each set that this server is assigned.
func (s *Scheduler) refreshJobs(ctx context.Context) error {
	sets := slices.DeleteFunc(s.options.Sets.ListServing(), func(set *quorum.Set) bool { return !isAssigned(set) })
	if len(sets) == 0 {
		s.jobs = nil
		return nil
	}
	revisions, err := s.options.ListRuleRevisions(ctx)
	if err != nil {
		return fmt.Errorf("list the buckets with rules: %w", err)
	}
	previous := map[jobKey]*job{}
	for _, known := range s.jobs {
		previous[known.jobKey] = known
	}
	s.jobs = nil
	for _, bucket := range slices.Sorted(maps.Keys(revisions)) {
		for _, set := range sets {
			key := jobKey{set: set.Index, bucket: bucket, revision: revisions[bucket]}
			s.jobs = append(s.jobs, cmp.Or(previous[key], &job{jobKey: key}))
		}
	}
	return nil
}

// isAssigned reports whether this server is the first responsive one of set that reaches its quorum. The
// order starts at the set's index, which spreads the sets of one server group.
func isAssigned(set *quorum.Set) bool {
	responsive := set.ResponsivePositions()
	// Only a server that reaches the quorum itself takes over. An outage thus leaves the jobs where they are.
	for offset := range set.DiskCount {
		if position := (set.Index + offset) % set.DiskCount; responsive.Has(position) && !set.IsCutOff(position) {
			return position == set.Position
		}
	}
	return false
}

// runDueJobs works until deadline, or until no job is due. Jobs alternate by pages, so a large bucket does not delay the others.
func (s *Scheduler) runDueJobs(ctx context.Context, deadline time.Time) {
	isWaiting := func(j *job) bool { return j.dueAt.After(time.Now()) }
	queue := slices.DeleteFunc(slices.Clone(s.jobs), isWaiting)
	slices.SortStableFunc(queue, func(a, b *job) int { return a.dueAt.Compare(b.dueAt) })
	for len(queue) > 0 && ctx.Err() == nil && time.Now().Before(deadline) {
		next := queue[0]
		queue = queue[1:]
		s.advanceJob(ctx, next)
		if !isWaiting(next) {
			queue = append(queue, next)
		}
	}
}

// computePassDelay returns the time from a pass that ran from startTime until now to the next one. Each of
// jobCount jobs gets an equal part of the server's share of time, so a small bucket is checked
// often, and neither a large one nor many idle ones cost much.
func computePassDelay(worked time.Duration, jobCount int, startTime, now time.Time) time.Duration {
	// Ages and dates become due at midnight UTC. The margin lets the majority of the clocks reach it.
	// A pass that began before then has not applied the new day to its first pages.
	untilNextDay := startTime.Add(-minPassInterval).Truncate(day).Add(day + minPassInterval).Sub(now)
	delay := min(float64(worked)*idleFactor*float64(jobCount), float64(untilNextDay)) // An integer could overflow.
	return max(time.Duration(delay), minPassInterval)
}

// advanceJob processes one page and schedules the next.
func (s *Scheduler) advanceJob(ctx context.Context, j *job) {
	step := s.options.Pacer.BeginStep(ctx, j.set)
	err := s.expirePage(ctx, j)
	var delay time.Duration
	switch {
	case err == nil && j.pass.HasRemovedInBulk():
		// If this delayed the next pass, each would have more to remove, until a day of versions remained.
		step.ThrottleToShare(func() float64 { return bulkDutyCycle })
	case err == nil:
		j.worked += step.MeasureCost()
		step.Throttle()
	default:
		s.reportFailure(ctx, fmt.Errorf("bucket %q in set=%d: %w", j.bucket, j.set, err))
		j.failures.addFailure(fmt.Errorf("set=%d: %w", j.set, err))
		j.hasPassFailed = true
		delay = pollInterval
	}
	if j.pass != nil && j.pass.GetPosition() == "" {
		delay = computePassDelay(j.worked, len(s.jobs), j.startTime, s.options.Sets.Get(j.set).Now())
		if j.isResumed {
			delay = 0
		}
		j.endPass()
	}
	j.dueAt = time.Now().Add(delay)
}

func (s *Scheduler) expirePage(ctx context.Context, j *job) error {
	if j.pass == nil {
		pass, err := s.options.BeginPass(ctx, j.set, j.bucket)
		if err != nil {
			return err
		}
		position := s.loadPosition(j.jobKey)
		pass.Resume(position)
		j.isResumed = position != ""
		j.pass = pass
		j.startTime = s.options.Sets.Get(j.set).Now()
	}
	err := j.pass.ExpirePage(ctx)
	if position := j.pass.GetPosition(); position != s.loadPosition(j.jobKey) {
		s.savePosition(j.jobKey, position)
	}
	return err
}
