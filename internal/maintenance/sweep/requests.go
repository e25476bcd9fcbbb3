package sweep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
)

const (
	maxRequestCount = 64
	// requestSyncTimeout keeps one slow disk from failing the command.
	requestSyncTimeout = time.Second
)

// Request is an on-demand sweep. An empty Bucket selects the whole disk.
type Request struct{ Bucket, KeyPrefix string }

// Requests is the queue of one disk's unfinished on-demand sweeps.
type Requests struct {
	// Wakeup belongs to the task that calls Sweeper.RunRequestedStep.
	Wakeup  worker.Wakeup
	mutex   sync.Mutex
	pending []*Request
	// isRestored is set once the first Sweeper of the process has added the requests that its disk stores.
	isRestored bool
}

// NewRequests returns an empty queue.
func NewRequests() *Requests { return &Requests{Wakeup: worker.NewWakeup()} }

// add fails if the queue is full.
func (r *Requests) add(request Request) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.pending) == maxRequestCount {
		return fmt.Errorf("%d sweeps are already queued", maxRequestCount)
	}
	r.pending = append(r.pending, &request)
	r.Wakeup.Send()
	return nil
}

func (r *Requests) countPending() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.pending)
}

func (r *Requests) listPending() []*Request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.pending)
}

// remove is idempotent, because the Sweeper of a hung disk may resume beside its successor.
func (r *Requests) remove(request *Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = slices.DeleteFunc(r.pending, func(pending *Request) bool { return pending == request })
}

// restore reports whether it has queued stored.
func (r *Requests) restore(stored []*Request) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRestored {
		return false
	}
	r.pending, r.isRestored = stored, true
	return true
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
	if err := s.requestSweepOfCopy(); err != nil {
		return 0, err
	}
	pending := s.requests.listPending()
	if len(pending) == 0 {
		return time.Hour, nil // Requests.Wakeup ends the delay.
	}
	if !s.IsVoting() {
		return votingPollInterval, nil
	}
	request := pending[0]
	passes := s.getRequestedPasses()
	if len(passes) == 0 {
		passes = planPasses(*request)
	}
	if err := s.advancePass(ctx, &passes[0]); err != nil {
		return 0, err
	}
	if passes[0].stage == stageDone {
		passes = passes[1:]
	}
	var err error
	if len(passes) == 0 && request.Bucket == "" {
		err = s.updateSchedule(func(next *schedule) { next.lastCompleted = time.Now() })
	}
	return 0, errors.Join(err, s.updateRequests(func() {
		s.requestedPasses = passes
		if len(passes) == 0 {
			s.requests.remove(request)
		}
	}))
}

func (s *Sweeper) getRequestedPasses() []pass {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	return slices.Clone(s.requestedPasses)
}

// updateRequests calls update, and then stores the queue and the position of its first request.
func (s *Sweeper) updateRequests(update func()) error {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	update()
	stored := storedRequests{requests: s.requests.listPending(), passes: s.requestedPasses}
	return errors.Join(savePendingFlag(s.Store, len(stored.requests) > 0), s.SaveState(requestsStateName, stored.encode()))
}

// AddRequest queues a sweep, and fails if the queue is full.
func (s *Sweeper) AddRequest(request Request) error { return s.requests.add(request) }

// SyncRequests makes the queue durable. After a failure, each step of the sweep stores it again.
func (s *Sweeper) SyncRequests() {
	ctx, cancel := context.WithTimeout(context.Background(), requestSyncTimeout)
	defer cancel()
	if err := errors.Join(s.updateRequests(func() {}), s.Store.Sync(ctx)); err != nil {
		s.Logger.Warn("a requested sweep is not durable yet", "cause", err)
	}
}
