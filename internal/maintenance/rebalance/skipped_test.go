package rebalance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
)

// waitUntilOnlyBlockedBy returns once the only move left is one that cannot copy key.
func (f *fixture) waitUntilOnlyBlockedBy(key string) {
	status := f.WaitForStatus(func(status *health.ClusterStatus) bool {
		moves := status.Layout.Moves
		return len(moves) == 1 && moves[0].SlotCount == status.Layout.RemainingSlots && moves[0].SkippedCount > 0 && moves[0].Cause != ""
	})
	move := status.Layout.Moves[0]
	require.Len(f, move.Skipped, 1)
	assert.Equal(f, key, move.Skipped[0].Key)
	assert.Contains(f, move.Cause, key)
	assert.Zero(f, status.Layout.ETA)
	assert.Empty(f, status.Layout.RetiredServers)
}

// corruptContainers inverts the middle byte of each container on a server's first disk. A second call restores them.
func (f *fixture) corruptContainers(index int) {
	var visit func(path string)
	visit = func(path string) {
		info, err := f.FS(index).Stat(path)
		require.NoError(f, err)
		if !info.IsDir() {
			require.NoError(f, faultfs.FlipByte(f.FS(index), path, info.Size()/2))
			return
		}
		names, err := f.FS(index).List(path)
		require.NoError(f, err)
		for _, name := range names {
			visit(path + "/" + name)
		}
	}
	visit(testnode.DiskPath(0) + "/extents")
}

func TestUnreadableObjectKeepsOnlyItsOwnMoveOpen(t *testing.T) {
	const damagedKey = "0-damaged"
	content := testbytes.Generate(0, 2<<20)
	for name, endDamage := range map[string]func(f *fixture){
		"deleted": func(f *fixture) {
			require.NoError(f, f.getObjects().DeleteObject(f.ctx, bucket, damagedKey, object.Condition{}))
			f.WaitUntilSettled()
		},
		"readable again": func(f *fixture) {
			f.corruptContainers(0)
			f.WaitUntilSettled()
			f.requireContent(damagedKey, content)
			f.requireExtentsInServingSet(damagedKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testnode.Options{}, func(f *fixture) {
				f.putObject(damagedKey, content)
				f.corruptContainers(0)
				f.corruptContainers(1)
				keys := f.putKeysOfFirstSet(300, 1)
				added := f.AddServers(serverCount, 1)
				require.NoError(f, f.RemoveServers(0, 1, 2, 3))
				f.waitUntilOnlyBlockedBy(damagedKey)
				for _, key := range keys {
					revisions, err := f.Nodes[added[0]].Replicas.Store(1).Get(f.getObjects().LocateObject(bucket, key).Name)
					require.NoError(f, err)
					require.NotEmpty(f, revisions, "key=%q", key)
				}

				// Another mover does not know the list, and must not complete the move.
				f.stopMovers()
				f.startMovers()
				f.waitUntilOnlyBlockedBy(damagedKey)
				endDamage(f)
			})
		})
	}
}

// The damaged object is in the first of several windows.
func TestNextMoverFindsASkippedObjectAgain(t *testing.T) {
	runWithCluster(t, testnode.Options{DisksPerServer: 2}, func(f *fixture) {
		f.stopMovers()
		keys := f.putKeysOfFirstSet(400, 1)
		damagedKey := slices.Min(keys)
		f.putObject(damagedKey, testbytes.Generate(0, 2<<20))
		f.corruptContainers(0)
		f.corruptContainers(1)
		move := f.startMove(keys...)
		for range 2 {
			f.startMovers()
			time.Sleep(5 * time.Second)
			status := f.GetStatus().Layout.Moves[0]
			require.Equal(f, move.Number, status.Number)
			require.Equal(f, 1, status.SkippedCount)
			f.stopMovers()
		}
	})
}

func TestInterruptedMoveHasNoRateAndNoETA(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		keys := f.putKeysOfFirstSet(1000, 1)
		f.Network.SetDefaultLink(memnet.Link{Delay: 20 * time.Millisecond})
		f.startMove(keys...)
		f.startMovers()
		hasRate := func(status *health.ClusterStatus) bool { return status.Layout.Moves[0].ObjectsPerSecond > 0 }
		before := f.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Layout.Moves[0].CopiedObjects > 300 })

		attach := f.DetachSet(1)
		time.Sleep(2 * time.Minute)
		require.False(f, hasRate(f.GetStatus()))
		require.Zero(f, f.GetStatus().Layout.ETA)

		attach()
		assert.InEpsilon(f, before.Layout.Moves[0].ObjectsPerSecond, f.WaitForStatus(hasRate).Layout.Moves[0].ObjectsPerSecond, 0.5)
	})
}

func TestMoveFromHardDisksReadsSmallObjectsInRuns(t *testing.T) {
	const keyCount, size = 1000, 10_000
	runWithCluster(t, testnode.Options{DisksPerServer: 2, HasHardDisks: true}, func(f *fixture) {
		f.stopMovers()
		keys := f.putKeysOfFirstSet(keyCount, 1)
		content := testbytes.Generate(0, keyCount+size)
		for index, key := range keys {
			f.putObject(key, content[index:][:size])
		}
		move := f.startMove(keys...)
		for index := range f.Nodes {
			f.Restart(index) // empties the caches
		}
		f.waitForLayout(func(layout *topology.Topology) bool { return layout.Sets[move.Destination].TokenFloor > 0 })
		var readCount uint64
		for _, node := range f.Nodes {
			readCount += node.Replicas.Store(move.Source).Stats().Reads
		}
		assert.Less(f, readCount, uint64(keyCount/10))
		for index, key := range keys {
			f.requireContent(key, content[index:][:size])
		}
	})
}

func TestImportIgnoresTheDataOfAnotherRevision(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		f.putObject("key", []byte("old"))
		key := f.getObjects().LocateObject(bucket, "key")
		old, err := f.GetRunningNode().Records.Get(f.ctx, key, true)
		require.NoError(f, err)
		f.putObject("key", []byte("new"))
		for index := range f.Nodes {
			f.Restart(index) // empties the caches
		}
		f.WaitUntilHealthy()
		f.stopMovers()
		f.startMove("key")
		_, err = f.GetRunningNode().References.ImportRecord(f.ctx, key.Name, record.KnownData{Revision: old.Revision, Data: old.Data})
		require.NoError(f, err)
		f.requireContent("key", []byte("new"))
	})
}
