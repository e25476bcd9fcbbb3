package rebalance_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// waitForLayout returns the first layout of server 0 that isExpected accepts.
func (f *fixture) waitForLayout(isExpected func(*topology.Topology) bool) *topology.Topology {
	tracker := f.Nodes[0].Layout
	require.Eventually(f, func() bool { return isExpected(tracker.Current()) }, 10*time.Minute, 10*time.Millisecond)
	return tracker.Current()
}

func TestMoveAtTheFloorImportsContinuously(t *testing.T) {
	// An import takes four round trips: to the holder, for the lock, to the source and for the commit.
	const keyCount, linkDelay = 100, 5 * time.Millisecond
	const importTime = 8 * linkDelay
	runWithoutMovers(t, func(f *fixture) {
		keys := f.putKeysOfFirstSet(keyCount, 1)
		f.Network.SetDefaultLink(memnet.Link{Delay: linkDelay})
		floor := pace.DefaultLimits().MinDutyCycle
		for _, node := range f.Nodes {
			require.NoError(f, node.Pacer.SetLimits(pace.Limits{MinDutyCycle: floor, MaxDutyCycle: floor}))
		}
		move := f.startMove(keys...)
		startTime := time.Now()
		f.startMovers()
		f.waitForLayout(func(layout *topology.Topology) bool { return layout.Sets[move.Destination].TokenFloor > 0 })
		require.Less(f, time.Since(startTime), 2*keyCount*importTime)
		require.Greater(f, time.Since(startTime), keyCount*importTime/4, "the floor permits one import at a time")
	})
}

// A holder with the layout of the import could otherwise take a purged key for one that is still in the source.
func TestMoveEndsAfterAFenceOfItsCompletion(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		move := f.startMove("key")
		f.startMovers()
		layout := f.waitForLayout(func(layout *topology.Topology) bool { return layout.FindMove(move.Slots[0]) == nil })
		fencedCount := 0
		for _, node := range f.Nodes {
			if node.Replicas.View(move.Destination).State().LayoutEpoch > move.Number {
				fencedCount++
			}
		}
		require.GreaterOrEqual(f, fencedCount, layout.Geometry.WriteQuorum())
	})
}

func TestCauseOfADelayEndsBeforeTheNextImport(t *testing.T) {
	var isFull atomic.Bool
	configure := func(options *server.NodeOptions) {
		options.Store.FS = sizedFS{FS: options.Store.FS, isFull: isFull.Load}
	}
	runWithCluster(t, testnode.Options{DisksPerServer: 2, Configure: configure}, func(f *fixture) {
		f.stopMovers()
		keys := f.putKeysOfFirstSet(100, 1)
		f.startMove(keys...)
		isFull.Store(true)
		f.WaitForStatus(func(status *health.ClusterStatus) bool { return status.FreeBytes < 1<<36 })
		f.startMovers()
		f.WaitForStatus(func(status *health.ClusterStatus) bool {
			return strings.Contains(status.Layout.Moves[0].Cause, "free space")
		})

		// With this delay, the page outlasts many polls.
		f.Network.SetDefaultLink(memnet.Link{Delay: 5 * time.Millisecond})
		isFull.Store(false)
		require.Eventually(f, func() bool {
			accounts, err := f.Nodes[0].Replicas.Store(1).ReadAccounts(f.ctx)
			return err == nil && len(accounts) > 0
		}, time.Minute, 5*time.Millisecond)
		for _, node := range f.Nodes {
			for _, progress := range node.Mover.ListProgress() {
				require.NotContains(f, progress.Cause, "free space")
			}
		}
	})
}
