package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
)

// maxLockLimit bounds the locks in one report.
const maxLockLimit = 10000

// LockRequest selects the locks to list.
type LockRequest struct {
	Limit int `json:"limit"`
	// Contended ranks by RecentWaits and omits locks that have none.
	Contended bool `json:"contended"`
}

// Lock is a key lock held by one server.
type Lock struct {
	Set int `json:"set"`
	// Resource describes the record, with names quoted.
	Resource string        `json:"resource"`
	Bucket   string        `json:"bucket,omitempty"`
	Key      string        `json:"key,omitempty"`
	Mode     string        `json:"mode"`
	Holder   string        `json:"holder"`
	Age      time.Duration `json:"age_ns"`
	// ExpiresIn is the time until the holder must acquire the lock again.
	ExpiresIn   time.Duration `json:"expires_in_ns"`
	WaiterCount int           `json:"waiters"`
	TotalWaits  uint64        `json:"total_waits"`
	// RecentWaits counts the requests that queued in about the last 10 s.
	RecentWaits uint64 `json:"recent_waits"`
}

// LockReport lists the locks with the most waiters.
type LockReport struct {
	HeldCount int             `json:"held_count"`
	Locks     []Lock          `json:"locks"`
	Failures  []ServerFailure `json:"failures"`
}

// ListLocks gathers held locks from every server.
func (s *CommandServer) ListLocks(ctx context.Context, request LockRequest) (LockReport, error) {
	if request.Limit < 1 || request.Limit > maxLockLimit {
		return LockReport{}, fmt.Errorf("%w: limit %d is outside 1 to %d", ErrInvalidRequest, request.Limit, maxLockLimit)
	}
	replies, failures := callAllServers[LockReport](ctx, s, rpc.ListLocks, request)
	report := LockReport{Locks: []Lock{}, Failures: s.listFailures(failures)}
	for _, reply := range replies {
		report.HeldCount += reply.HeldCount
		report.Locks = append(report.Locks, reply.Locks...)
	}
	slices.SortFunc(report.Locks, func(a, b Lock) int {
		byWaits := cmp.Or(cmp.Compare(b.RecentWaits, a.RecentWaits), cmp.Compare(a.Age, b.Age))
		if request.Contended {
			return byWaits
		}
		return cmp.Or(cmp.Compare(b.WaiterCount, a.WaiterCount), byWaits)
	})
	report.Locks = report.Locks[:min(len(report.Locks), request.Limit)]
	return report, nil
}

func (s *CommandServer) listLocalLocks(_ context.Context, request LockRequest) (LockReport, error) {
	listLocks := s.options.Records.ListLocks
	if request.Contended {
		listLocks = s.options.Records.ListContendedKeys
	}
	report := LockReport{HeldCount: s.options.Records.Stats().HeldLockCount}
	for _, held := range listLocks(request.Limit) {
		entry := Lock{
			Set: held.Key.Set, Resource: fmt.Sprintf("record %q", held.Key.Name), Mode: held.Mode.String(),
			Holder: s.getLocalName(), Age: held.Age, ExpiresIn: max(0, lock.MaxHoldTime-held.Age),
			WaiterCount: held.WaiterCount, TotalWaits: held.WaitCount, RecentWaits: held.RecentWaitCount,
		}
		if name, ok := recordname.Parse(held.Key.Name); ok {
			entry.Resource, entry.Bucket, entry.Key = name.String(), name.Bucket, name.Key
		}
		report.Locks = append(report.Locks, entry)
	}
	return report, nil
}
