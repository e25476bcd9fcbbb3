package diskcopy

import (
	"context"
	"maps"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/internal/testutil/virtualtime"
)

// fakeServer has empty disks, and can stop unless another server that shares drainingCount is draining.
type fakeServer struct {
	Remote
	drainingCount *atomic.Int32
	isDraining    bool
	disks         DisksInService
	// onListing, unless it is nil, returns the error for a listing of files.
	onListing func(index int) error
	// returningStep is the step at which the disk with index 1 returns to service.
	returningStep string
	replacedCount int
	isSuspended   bool
}

func (s *fakeServer) observeStep(step string) {
	if step == s.returningStep {
		s.disks[1] = 0
	}
}

func (s *fakeServer) ListDisksInService(context.Context) (DisksInService, error) {
	return maps.Clone(s.disks), nil
}

func (s *fakeServer) ListDiskFiles(_ context.Context, index int) ([]File, error) {
	if s.onListing == nil {
		return nil, nil
	}
	return nil, s.onListing(index)
}

func (s *fakeServer) CanStop(context.Context) (bool, error) {
	s.observeStep("check")
	return s.drainingCount.Load() == 0 || s.isDraining && s.drainingCount.Load() == 1, nil
}

func (s *fakeServer) Drain(context.Context) error {
	s.observeStep("drain")
	time.Sleep(time.Second)
	s.isDraining = true
	s.drainingCount.Add(1)
	time.Sleep(time.Second)
	return nil
}

func (s *fakeServer) CancelDrain(context.Context) error {
	time.Sleep(time.Second)
	s.isDraining = false
	s.drainingCount.Add(-1)
	return nil
}

func (s *fakeServer) SuspendDisks(_ context.Context, request SuspendRequest) (suspension Suspension, _ error) {
	s.observeStep("suspension")
	s.isSuspended = true
	for _, index := range request.Disks {
		suspension.Disks = append(suspension.Disks, ClosedDisk{Index: index})
	}
	return suspension, nil
}

func (s *fakeServer) ResumeDisks(_ context.Context, request ResumeRequest) error {
	s.replacedCount += len(request.Replacements)
	s.isSuspended = false
	return nil
}

func moveFakeServer(t *testing.T, server *fakeServer) error {
	server.disks = DisksInService{0: 0}
	target, err := NewTarget(server, topology.Machine{Disks: []string{t.TempDir(), t.TempDir()}}, nil)
	if err != nil {
		return err
	}
	defer target.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
	defer cancel()
	return target.MoveServer(ctx, server)
}

func TestDiskThatReturnsToServiceIsCopied(t *testing.T) {
	for _, step := range []string{"check", "drain", "suspension"} {
		virtualtime.Test(t, func(t *testing.T) {
			server := &fakeServer{drainingCount: &atomic.Int32{}, returningStep: step}
			require.NoError(t, moveFakeServer(t, server))
			require.Equal(t, 2, server.replacedCount, "step=%s", step)
		})
	}
}

func TestCopiesThatDrainTogetherAllFinish(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var drainingCount atomic.Int32
		var copies errgroup.Group
		for range 3 {
			copies.Go(func() error {
				defer drainingCount.Add(-1) // The new machine starts.
				return moveFakeServer(t, &fakeServer{drainingCount: &drainingCount})
			})
		}
		require.NoError(t, copies.Wait())
	})
}

func TestCopyOutlastsTheFailureOfADiskButNotEndlessFailures(t *testing.T) {
	for name, test := range map[string]struct {
		failDisk    func(disks DisksInService) error
		expectedErr error
	}{
		"reopens": {failDisk: func(disks DisksInService) error {
			if disks[0] > 0 {
				return nil
			}
			disks[0]++
			return syscall.EIO
		}},
		"stays offline": {failDisk: func(disks DisksInService) error {
			delete(disks, 0)
			disks[1] = 0
			return syscall.EIO
		}},
		"keeps failing": {expectedErr: syscall.EIO, failDisk: func(disks DisksInService) error {
			disks[0]++
			return syscall.EIO
		}},
		"stays in service": {expectedErr: syscall.EIO, failDisk: func(DisksInService) error { return syscall.EIO }},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			server := &fakeServer{drainingCount: &atomic.Int32{}}
			server.onListing = func(index int) error {
				if index != 0 {
					return nil
				}
				return test.failDisk(server.disks)
			}
			require.ErrorIs(t, moveFakeServer(t, server), test.expectedErr, name)
			require.Equal(t, test.expectedErr == nil, server.replacedCount == 1, name)
		})
	}
}

// failingServer has two disks. The one with index 1 fails in the first listing for which isFaultDue holds.
type failingServer struct {
	fakeServer
	isFaultDue func(*fakeServer) bool
	isHung     bool
	hasFailed  atomic.Bool
}

func (s *failingServer) ListDisksInService(context.Context) (DisksInService, error) {
	switch {
	case s.isSuspended:
		return nil, nil
	case s.hasFailed.Load():
		return DisksInService{0: 0}, nil
	default:
		return DisksInService{0: 0, 1: 0}, nil
	}
}

func (s *failingServer) ListDiskFiles(ctx context.Context, index int) ([]File, error) {
	if index == 0 || !s.isFaultDue(&s.fakeServer) {
		return nil, nil
	}
	s.hasFailed.Store(true)
	if !s.isHung {
		return nil, syscall.EIO
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCopyContinuesWithoutADiskThatHangsOrFailsInAnyPass(t *testing.T) {
	for pass, isFaultDue := range map[string]func(*fakeServer) bool{
		"first":   func(*fakeServer) bool { return true },
		"drained": func(s *fakeServer) bool { return s.isDraining },
		"closed":  func(s *fakeServer) bool { return s.isSuspended },
	} {
		for _, isHung := range []bool{false, true} {
			virtualtime.Test(t, func(t *testing.T) {
				server := &failingServer{fakeServer: fakeServer{drainingCount: &atomic.Int32{}}, isFaultDue: isFaultDue, isHung: isHung}
				target, err := NewTarget(server, topology.Machine{Disks: []string{t.TempDir(), t.TempDir()}}, nil)
				require.NoError(t, err)
				defer target.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				assert.NoError(t, target.MoveServer(ctx, server), "pass=%s isHung=%t", pass, isHung)
				assert.Equal(t, 1, server.replacedCount, "pass=%s isHung=%t", pass, isHung)
			})
		}
	}
}
