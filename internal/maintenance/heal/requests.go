package heal

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"skerry/internal/kv/replica"
	"skerry/internal/object"
)

const maxSweepRequests = 64

// SweepRequest selects what an on-demand sweep verifies.
type SweepRequest struct {
	// Sets selects local disks by their set; nil selects all of them.
	Sets []int
	// Bucket, if not empty, restricts the sweep to one bucket.
	Bucket string
	// Key, if not empty, restricts it to the keys of Bucket with this prefix.
	Key string
}

// StartSweep queues a sweep on each selected disk that is online, and returns
// their number. SweepStatus.PendingRequests reports when they have finished.
func (s *Service) StartSweep(request SweepRequest) (startedCount int, err error) {
	if request.Bucket != "" || request.Key != "" {
		if err := object.ValidateBucketName(request.Bucket); err != nil {
			return 0, fmt.Errorf("sweep bucket=%q key=%q: %w", request.Bucket, request.Key, err)
		}
	}
	for set := range s.healers {
		if s.healers[set].Load() == nil || request.Sets != nil && !slices.Contains(request.Sets, set) {
			continue
		}
		if s.sweepRequests[set].add(request) {
			startedCount++
		} else {
			err = fmt.Errorf("disk of set=%d already has %d queued sweeps", set, maxSweepRequests)
		}
	}
	return startedCount, err
}

// sweepRequests is the queue of one disk's unfinished on-demand sweeps.
type sweepRequests struct {
	wakeup  wakeup
	mutex   sync.Mutex
	pending []SweepRequest
}

func (r *sweepRequests) add(request SweepRequest) (isQueued bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.pending) == maxSweepRequests {
		return false
	}
	r.pending = append(r.pending, request)
	r.wakeup.send()
	return true
}

func (r *sweepRequests) countPending() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.pending)
}

func (r *sweepRequests) getFirst() SweepRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pending[0]
}

func (r *sweepRequests) removeFirst() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = r.pending[1:]
}

func planPasses(request SweepRequest) (passes []sweepPass) {
	if request.Bucket == "" {
		return []sweepPass{{stage: stageLog}}
	}
	for _, prefix := range object.ListNamePrefixes(request.Bucket, request.Key) {
		passes = append(passes, sweepPass{stage: stageRecords, nextName: prefix, endName: replica.ComputePrefixEnd(prefix)})
	}
	return passes
}

func (s *sweeper) runRequestedStep(ctx context.Context) (time.Duration, error) {
	if s.requests.countPending() == 0 {
		s.requests.wakeup.wait(ctx)
		return 0, nil
	}
	if !s.isVoting() {
		return followInterval, nil
	}
	request := s.requests.getFirst()
	if len(s.requestedPasses) == 0 {
		s.requestedPasses = planPasses(request)
	}
	if err := s.advancePass(ctx, &s.requestedPasses[0]); err != nil || s.requestedPasses[0].stage != stageDone {
		return 0, err
	}
	if s.requestedPasses = s.requestedPasses[1:]; len(s.requestedPasses) > 0 {
		return 0, nil
	}
	defer s.requests.removeFirst()
	if request.Bucket != "" {
		return 0, nil
	}
	return 0, s.updateSchedule(func(schedule *sweepSchedule) { schedule.lastCompleted = time.Now() })
}
