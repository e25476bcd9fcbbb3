package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"skerry/internal/api/httpserver"
	"skerry/internal/base/clock"
	"skerry/internal/format/rpc"
)

const (
	// lockDrainTimeout bounds the handover of locks. Those left over expire with their lease.
	lockDrainTimeout = 3 * time.Second
	// drainStepTimeout is how long one drain request waits for S3 requests to end.
	drainStepTimeout = time.Second
)

// DrainRequest names the server to drain. Repeating a request is harmless.
type DrainRequest struct {
	Server string `json:"server"`
	// Cancel returns the server to service.
	Cancel bool `json:"cancel,omitempty"`
}

// DrainReport describes the progress of a drain.
type DrainReport struct {
	Server   string `json:"server"`
	Draining bool   `json:"draining"`
	// Drained means that s3.drain_delay has passed, and that every S3 request that was running then has ended.
	Drained bool `json:"drained"`
	// TransferCount counts the S3 requests that ran throughout the drain request. A request runs until its response is sent.
	TransferCount int `json:"transfer_count"`
	// NewRequestCount counts those that started during it, from clients that ignore readiness.
	NewRequestCount uint64 `json:"new_request_count"`
}

// requestTracker numbers the running S3 requests in the order of their start.
type requestTracker struct {
	mutex        sync.Mutex
	startedCount uint64
	running      map[uint64]struct{}
}

func (t *requestTracker) startRequest() (number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedCount++
	t.running[t.startedCount] = struct{}{}
	return t.startedCount
}

func (t *requestTracker) endRequest(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, number)
}

func (t *requestTracker) getStartedCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startedCount
}

func (t *requestTracker) listRunning() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.running))
}

// SetUnsentResponseSource lets a drain wait for the responses that the kernel holds after their handlers have returned.
func (s *CommandServer) SetUnsentResponseSource(list func() (requestNumbers []uint64)) {
	s.listUnsentResponses.Store(&list)
}

// countTransfers counts the requests up to maxNumber that are running or have an unsent response.
func (s *CommandServer) countTransfers(maxNumber uint64) (count int) {
	// In this order, a request whose handler returns meanwhile is in at least one list.
	numbers := s.requests.listRunning()
	if list := s.listUnsentResponses.Load(); list != nil {
		numbers = append(numbers, (*list)()...)
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if number <= maxNumber {
			count++
		}
	}
	return count
}

// TrackRequests lets a drain wait for the S3 requests that next serves.
func (s *CommandServer) TrackRequests(next http.Handler, isInternal func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isInternal(r) {
			number := s.requests.startRequest()
			defer s.requests.endRequest(number)
			if conn := httpserver.FindConnection(r.Context()); conn != nil {
				conn.SetRequestNumber(number)
			}
		}
		if s.isDraining() {
			// A load balancer in TCP mode moves a client only when it reconnects.
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func (s *CommandServer) isDraining() bool { return s.drainStart.Load() != nil }

// StartDraining withdraws this server's readiness and hands over its locks. It returns
// the time at which load balancers have noticed, by s3.drain_delay. The disks keep serving their peers.
func (s *CommandServer) StartDraining(ctx context.Context) (withdrawnAt time.Time) {
	start := s.drainStart.Load()
	if start == nil {
		start = new(time.Now())
		s.drainStart.Store(start)
		s.options.Logger.Info("server is draining")
	}
	ctx, cancel := context.WithTimeout(ctx, lockDrainTimeout)
	defer cancel()
	s.options.Records.Drain(ctx)
	return start.Add(s.options.Config.S3.GetDrainDelay())
}

// DrainServer starts or continues a drain, and reports its progress within a few seconds.
func (s *CommandServer) DrainServer(ctx context.Context, request DrainRequest) (DrainReport, error) {
	server, err := s.findServer(request.Server)
	if err != nil {
		return DrainReport{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockDrainTimeout+drainStepTimeout+queryTimeout)
	defer cancel()
	report, err := callServer[DrainReport](ctx, s, server, rpc.Drain, request)
	if err != nil {
		return report, fmt.Errorf("%s does not answer: %w", request.Server, err)
	}
	return report, nil
}

func (s *CommandServer) drainLocalServer(ctx context.Context, request DrainRequest) (DrainReport, error) {
	if request.Cancel {
		s.options.Records.Resume()
		s.drainStart.Store(nil)
		s.options.Logger.Info("operator canceled the drain")
		return DrainReport{Server: s.getLocalName()}, nil
	}
	withdrawnAt := s.StartDraining(ctx)
	isWithdrawn := !time.Now().Before(withdrawnAt)
	lastNumber := s.requests.getStartedCount()
	// Short requests that keep arriving must not hold up the drain, so only those that outlast the step count.
	if !clock.Sleep(ctx, drainStepTimeout) {
		return DrainReport{}, ctx.Err()
	}
	transferCount := s.countTransfers(lastNumber)
	return DrainReport{
		Server:          s.getLocalName(),
		Draining:        true,
		Drained:         isWithdrawn && transferCount == 0,
		TransferCount:   transferCount,
		NewRequestCount: s.requests.getStartedCount() - lastNumber,
	}, nil
}
