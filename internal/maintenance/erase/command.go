package erase

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/clock"
)

const commandPollInterval = 500 * time.Millisecond

// DiskProgress is the Progress of a named disk.
type DiskProgress struct {
	Server string `json:"server"`
	Path   string `json:"path"`
	Set    int    `json:"set"`
	Progress
}

// Report describes one Request on all disks of the cluster.
type Report struct {
	Disks []DiskProgress `json:"disks"`
	// IsResizing means that slots are moving, whose source keeps its copy of an object until the move ends.
	IsResizing bool `json:"is_resizing,omitempty"`
}

// PhaseProgress sums a phase over the disks.
type PhaseProgress struct {
	Phase                    Phase
	DoneCount, TotalCount    int64
	DiskCount, FinishedCount int
}

// Result is the outcome of a Command.
type Result struct {
	// ErasedCount counts the disks that completed every phase. Skipped lists the others, with their first failure.
	ErasedCount int            `json:"erased_count"`
	Skipped     []DiskProgress `json:"skipped"`
	// WasResizing is set if any Report had IsResizing.
	WasResizing bool `json:"was_resizing,omitempty"`
}

// IsComplete reports whether the content is gone from every disk.
func (r Result) IsComplete() bool { return len(r.Skipped) == 0 && !r.WasResizing }

// Command takes all disks through the phases. It is the only coordinator, so the servers store nothing for it.
type Command struct {
	Bucket, Prefix string
	// Advance passes a Request to Eraser.Advance on all disks.
	Advance func(context.Context, Request) (Report, error)
	// UnreachableTimeout is how long a phase waits for a disk that is out of service.
	UnreachableTimeout time.Duration
	OnProgress         func(PhaseProgress)
}

type diskKey struct {
	server string
	set    int
}

// commandRun is the state of Command.Run.
type commandRun struct {
	Command
	result  Result
	skipped map[diskKey]DiskProgress
}

// Run returns an error only if Advance does or ctx ends.
func (c Command) Run(ctx context.Context) (Result, error) {
	r := commandRun{Command: c, skipped: map[diskKey]DiskProgress{}}
	request := Request{ID: rand.Text(), Bucket: c.Bucket, Prefix: c.Prefix}
	for _, request.Phase = range ListPhases() {
		if err := r.runPhase(ctx, request); err != nil {
			return Result{}, err
		}
	}
	r.result.Skipped = slices.AppendSeq([]DiskProgress{}, maps.Values(r.skipped))
	slices.SortFunc(r.result.Skipped, func(a, b DiskProgress) int { return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(a.Set, b.Set)) })
	return r.result, nil
}

func (r *commandRun) runPhase(ctx context.Context, request Request) error {
	finished, unreachableSince := map[diskKey]DiskProgress{}, map[diskKey]time.Time{}
	for {
		report, err := r.Advance(ctx, request)
		if err != nil {
			return err
		}
		r.result.WasResizing = r.result.WasResizing || report.IsResizing
		r.result.ErasedCount = 0
		total := PhaseProgress{Phase: request.Phase, DiskCount: len(report.Disks)}
		for _, disk := range report.Disks {
			key := diskKey{server: disk.Server, set: disk.Set}
			if disk.State != Unreachable {
				delete(unreachableSince, key)
			} else if unreachableSince[key].IsZero() {
				unreachableSince[key] = time.Now()
			}
			if final, isFinished := finished[key]; isFinished {
				disk = final // A restart would repeat the phase.
			} else if r.tryFinishDisk(key, disk, unreachableSince[key]) {
				finished[key] = disk
			}
			if _, isFinished := finished[key]; isFinished {
				total.FinishedCount++
			}
			if _, isSkipped := r.skipped[key]; !isSkipped {
				r.result.ErasedCount++
			}
			total.DoneCount += disk.DoneCount
			total.TotalCount += disk.TotalCount
		}
		r.OnProgress(total)
		if total.FinishedCount == total.DiskCount {
			return nil
		}
		if !clock.Sleep(ctx, commandPollInterval) {
			return context.Cause(ctx)
		}
	}
}

// tryFinishDisk reports whether the phase need not wait for disk any longer, and records its first failure.
func (r *commandRun) tryFinishDisk(key diskKey, disk DiskProgress, unreachableSince time.Time) bool {
	_, isSkipped := r.skipped[key]
	switch {
	case disk.State == Done:
		return true
	case disk.State == Running, disk.State == Unreachable && !isSkipped && time.Since(unreachableSince) < r.UnreachableTimeout:
		return false
	case !isSkipped:
		r.skipped[key] = disk
	}
	return true
}
