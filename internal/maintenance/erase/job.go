package erase

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxJobCount bounds the commands that a disk serves at once.
	maxJobCount = 8
	// jobTimeout ends the job of a command that no longer asks for its progress.
	jobTimeout = time.Minute
)

// Request asks for one phase of one command.
type Request struct {
	// ID is chosen by the command, and is the same for all its phases.
	ID    string `json:"id"`
	Phase Phase  `json:"phase"`
	// Bucket, if not empty, limits the erasure to its keys that start with Prefix.
	Bucket string `json:"bucket,omitempty"`
	Prefix string `json:"prefix,omitempty"`
}

// State is that of one disk in one phase.
type State string

// The states of a disk. Done and Failed are final.
const (
	Running     State = "running"
	Done        State = "done"
	Failed      State = "failed"
	Unreachable State = "unreachable"
)

// Progress describes a Request on one disk.
type Progress struct {
	State State  `json:"state"`
	Cause string `json:"cause,omitempty"`
	// DoneCount and TotalCount have the unit of the phase. TotalCount is 0 if it is unknown.
	DoneCount  int64 `json:"done_count"`
	TotalCount int64 `json:"total_count,omitempty"`
}

// job is the execution of a Request. It is not stored: the next call of Advance repeats it after a restart.
type job struct {
	Request
	doneCount, totalCount atomic.Int64
	// result is nil while the job runs.
	result atomic.Pointer[error]
	// expiry cancels ctx, which ends the job.
	expiry *time.Timer
	ctx    context.Context
	cancel context.CancelFunc
}

func (j *job) addProgress(count int64) { j.doneCount.Add(count) }

// Advance starts request unless it has started, and returns its progress. It ends the previous phase of the same ID.
func (e *Eraser) Advance(request Request) Progress {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.jobs, func(id string, j *job) bool {
		if id == request.ID && j.Phase.precedes(request.Phase) {
			j.cancel()
		}
		return j.ctx.Err() != nil
	})
	j := e.jobs[request.ID]
	if j == nil {
		if j = e.startJobLocked(request); j == nil {
			return Progress{State: Unreachable, Cause: fmt.Sprintf("the disk already serves %d such commands", maxJobCount)}
		}
	}
	if j.Request != request {
		return Progress{State: Failed, Cause: fmt.Sprintf("id=%q belongs to another request, in phase=%s", request.ID, j.Phase)}
	}
	j.expiry.Reset(jobTimeout)
	progress := Progress{State: Running}
	if result := j.result.Load(); result != nil && *result != nil {
		progress.State, progress.Cause = Failed, (*result).Error()
	} else if result != nil {
		progress.State = Done
	}
	progress.DoneCount, progress.TotalCount = j.doneCount.Load(), j.totalCount.Load()
	return progress
}

// startJobLocked returns nil if maxJobCount jobs are running.
func (e *Eraser) startJobLocked(request Request) *job {
	runningCount := 0
	for _, other := range e.jobs {
		if other.result.Load() == nil {
			runningCount++
		}
	}
	if runningCount >= maxJobCount || len(e.newJobs) == cap(e.newJobs) {
		return nil
	}
	j := &job{Request: request}
	j.ctx, j.cancel = context.WithCancel(context.Background())
	j.expiry = time.AfterFunc(jobTimeout, j.cancel)
	e.jobs[request.ID] = j
	e.newJobs <- j
	return j
}

// ServeRequests runs the jobs of Advance until ctx ends.
func (e *Eraser) ServeRequests(ctx context.Context) (time.Duration, error) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		select {
		case <-ctx.Done():
			return 0, nil
		case j := <-e.newJobs:
			running.Go(func() {
				defer context.AfterFunc(ctx, j.cancel)()
				// A disk that is being closed has no result, so that the command repeats the phase once it returns.
				if err := e.runPhase(j.ctx, j); ctx.Err() == nil && e.Store.Err() == nil {
					j.result.Store(&err)
				}
			})
		}
	}
}
