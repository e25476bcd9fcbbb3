package credit

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/testutil/testmesh"
)

const (
	testMethod        = rpc.FirstTestMethod + 1
	testBaseBytes     = 10
	testFallbackBytes = 77
)

// testSet is a set whose disks have fixed supplies.
type testSet struct {
	*testmesh.Mesh
	t            *testing.T
	set          *quorum.Set
	requestCount atomic.Int64
}

// runSet gives no handler to the server of a nil supply, as in an earlier release.
func runSet(t *testing.T, supplies []*Supply, test func(s *testSet)) {
	testmesh.Run(t, len(supplies), func(t *testing.T, mesh *testmesh.Mesh) {
		layout, err := topology.New(len(supplies), 1, 1, [16]byte{})
		require.NoError(t, err)
		s := &testSet{Mesh: mesh, t: t, set: quorum.NewSets(mesh.Servers[0], topology.NewTracker(layout)).Get(0)}
		for position, supply := range supplies {
			if peers := mesh.Servers[s.set.Servers[position]]; supply != nil {
				Serve(peers, quorum.NewSets(peers, topology.NewTracker(layout)), testMethod, func(int) (Supply, error) {
					s.requestCount.Add(1)
					return *supply, nil
				})
			}
		}
		test(s)
	})
}

func (s *testSet) newWindow(disks diskset.Mask, quorumSize int) *Window {
	return NewWindow(WindowOptions{
		Transport: s.Servers[0], Method: testMethod, Set: s.set, Disks: disks, QuorumSize: quorumSize,
		BaseBytes: testBaseBytes, FallbackBytes: testFallbackBytes,
	})
}

// countAdmittedBytes asks for 1,000 single bytes, and returns how many of them w admits within duration.
func (s *testSet) countAdmittedBytes(w *Window, duration time.Duration) int64 {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	var admittedCount atomic.Int64
	for range 1000 {
		go func() {
			if permit, err := w.Acquire(ctx, 1); err == nil {
				admittedCount.Add(1)
				<-ctx.Done()
				permit.Release()
			}
		}()
	}
	time.Sleep(duration)
	return admittedCount.Load()
}

func TestWindowIsWhatAQuorumHasGranted(t *testing.T) {
	runSet(t, []*Supply{{Bytes: 50}, {Bytes: 1}, {Bytes: 90}, {Bytes: 70}}, func(s *testSet) {
		require.EqualValues(t, 50, s.countAdmittedBytes(s.newWindow(s.set.AllPositions(), 3), 10*time.Millisecond))
		require.EqualValues(t, testBaseBytes, s.countAdmittedBytes(s.newWindow(s.set.AllPositions(), 4), 10*time.Millisecond))
	})
}

func TestPausedDiskDoesNotDelayTheGrantOfAQuorum(t *testing.T) {
	runSet(t, []*Supply{{Bytes: 50}, {Bytes: 50}, {Bytes: 50}, {Bytes: 50}}, func(s *testSet) {
		s.Network.Pause(s.Addresses[1])
		defer s.Network.Resume(s.Addresses[1])
		require.EqualValues(t, 50, s.countAdmittedBytes(s.newWindow(s.set.AllPositions(), 3), 10*time.Millisecond))
	})
}

func TestDiskOfAnEarlierReleaseGrantsTheFallback(t *testing.T) {
	runSet(t, make([]*Supply, 4), func(s *testSet) {
		w := s.newWindow(diskset.MaskOf(1), 1)
		require.EqualValues(t, testFallbackBytes, s.countAdmittedBytes(w, 10*time.Millisecond))
		require.False(t, w.HasProgressedWithin(time.Minute))
	})
}

func TestDemandWithinTheBaseCostsNoMessage(t *testing.T) {
	runSet(t, []*Supply{{}, {}, {}, {}}, func(s *testSet) {
		w := s.newWindow(s.set.AllPositions(), 3)
		_, err := w.TryAcquire(t.Context(), testBaseBytes)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Zero(t, s.requestCount.Load())

		_, err = w.TryAcquire(t.Context(), 1)
		require.ErrorIs(t, err, fair.ErrOverloaded)
		_, err = w.TryAcquire(fair.WithOwner(t.Context(), fair.Move), 1)
		require.NoError(t, err, "another owner is below its share")
	})
}

func TestHoldTimeOfAQuorumLimitsTheRateOfALightSender(t *testing.T) {
	for holdTime, maxCount := range map[time.Duration]int{0: 1000, time.Second: 150} {
		runSet(t, []*Supply{{}, {}, {HoldTime: time.Minute}, {HoldTime: holdTime}}, func(s *testSet) {
			w, count := s.newWindow(s.set.AllPositions(), 3), 0
			for endTime := time.Now().Add(10 * time.Second); time.Now().Before(endTime); count++ {
				permit, err := w.Acquire(s.t.Context(), 1)
				require.NoError(t, err)
				time.Sleep(10 * time.Millisecond)
				permit.Release()
			}
			require.InDelta(t, maxCount, count, 10)
			time.Sleep(holdTime)
		})
	}
}

func TestPollReportsTheProgressOfOtherSenders(t *testing.T) {
	runSet(t, []*Supply{{}, {IdleTime: 300 * time.Millisecond}, {}, {}}, func(s *testSet) {
		w := s.newWindow(diskset.MaskOf(1), 1)
		w.Poll()
		w.Poll()
		time.Sleep(10 * time.Millisecond)
		require.EqualValues(t, 1, s.requestCount.Load())
		require.True(t, w.HasProgressedWithin(320*time.Millisecond))
		require.False(t, w.HasProgressedWithin(300*time.Millisecond))
	})
}
