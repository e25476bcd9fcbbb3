package sweep

import (
	"context"
	"fmt"
	"sync"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
)

const maxRequestCount = 64

// Request is an on-demand sweep. An empty Bucket selects the whole disk.
type Request struct{ Bucket, KeyPrefix string }

// Requests is the queue of one disk's unfinished on-demand sweeps.
type Requests struct {
	// Wakeup belongs to the task that calls Sweeper.RunRequestedStep.
	Wakeup  worker.Wakeup
	mutex   sync.Mutex
	pending []Request
}

// NewRequests returns an empty queue.
func NewRequests() *Requests { return &Requests{Wakeup: worker.NewWakeup()} }

// Add fails if the queue is full.
func (r *Requests) Add(request Request) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.pending) == maxRequestCount {
		return fmt.Errorf("%d sweeps are already queued", maxRequestCount)
	}
	r.pending = append(r.pending, request)
	r.Wakeup.Send()
	return nil
}

func (r *Requests) countPending() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.pending)
}

func (r *Requests) getFirst() Request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pending[0]
}

func (r *Requests) removeFirst() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = r.pending[1:]
}

func planPasses(request Request) (passes []pass) {
	if request.Bucket == "" {
		return []pass{{stage: stageLog}}
	}
	for _, prefix := range recordname.ListPrefixes(request.Bucket, request.KeyPrefix) {
		passes = append(passes, pass{stage: stageRecords, nextName: prefix, endName: message.ComputePrefixEnd(prefix)})
	}
	return passes
}

// RunRequestedStep advances the oldest on-demand sweep.
func (s *Sweeper) RunRequestedStep(ctx context.Context) (time.Duration, error) {
	if s.requests.countPending() == 0 {
		return time.Hour, nil // Requests.Wakeup ends the delay.
	}
	if !s.IsVoting() {
		return votingPollInterval, nil
	}
	request := s.requests.getFirst()
	if len(s.requestedPasses) == 0 {
		s.requestedPasses = planPasses(request)
	}
	if err := s.advancePass(ctx, &s.requestedPasses[0]); err != nil || s.requestedPasses[0].stage != stageDone {
		return 0, err
	}
	s.requestedPasses = s.requestedPasses[1:]
	if len(s.requestedPasses) > 0 {
		return 0, nil
	}
	defer s.requests.removeFirst()
	if request.Bucket != "" {
		return 0, nil
	}
	return 0, s.updateSchedule(func(next *schedule) { next.lastCompleted = time.Now() })
}
