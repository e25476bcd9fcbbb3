package rebalance_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
)

const (
	// replacementBytes has a reserve of 20.5 MiB, of which a catch-up must leave 15.4 MiB.
	replacementBytes = 1 << 30
	storedKeyCount   = 20
	replacedServer   = 2
)

func generateContent(index int) []byte { return testbytes.Generate(index, 8000) }

// runWithFullReplacement replaces the disk of replacedServer by one with initialFreeBytes, and adds a set.
func runWithFullReplacement(t *testing.T, initialFreeBytes uint64, test func(f *fixture)) {
	var freeBytes atomic.Uint64
	freeBytes.Store(replacementBytes)
	configure := func(options *server.NodeOptions) {
		options.Store.FS = faultfs.WithDiskUsage(options.Store.FS, func() vfs.DiskUsage {
			if options.Self == replacedServer {
				return vfs.DiskUsage{TotalBytes: replacementBytes, AvailBytes: freeBytes.Load()}
			}
			return vfs.DiskUsage{TotalBytes: replacementBytes, AvailBytes: replacementBytes}
		})
	}
	runWithCluster(t, testnode.Options{DisksPerServer: 1, Configure: configure}, func(f *fixture) {
		for index := range storedKeyCount {
			f.putObject(fmt.Sprint(index), generateContent(index))
		}
		freeBytes.Store(initialFreeBytes)
		f.ReplaceDisk(replacedServer, 0)
		time.Sleep(10 * time.Second)
		f.AddServers(serverCount, 1)
		test(f)

		freeBytes.Store(replacementBytes)
		f.WaitUntilSettled()
		f.WaitUntilHealthy()
		for index := range storedKeyCount {
			f.requireContent(fmt.Sprint(index), generateContent(index))
		}
	})
}

func TestGrowthFinishesWhileAReplacementLacksSpaceForShards(t *testing.T) {
	runWithFullReplacement(t, 20<<20, func(f *fixture) {
		f.WaitUntilSettled()
		require.True(f, f.Nodes[replacedServer].Replicas.Status(0).Voting)
	})
}

func TestMoveDoesNotWaitForARebuildThatLacksSpace(t *testing.T) {
	runWithFullReplacement(t, 8<<20, func(f *fixture) {
		time.Sleep(30 * time.Second)
		require.True(f, f.Nodes[replacedServer].Replicas.Status(0).Rebuilding)
		require.Less(f, f.GetStatus().Layout.RemainingSlots, topology.SlotCount/2)
	})
}

func TestGrowthFinishesWhileAReplacementLacksSpaceForRecords(t *testing.T) {
	runWithFullReplacement(t, 8<<20, func(f *fixture) {
		time.Sleep(time.Minute)
		var violation error
		if moves := f.GetRunningNode().Layout.Current().Moves; len(moves) > 0 {
			violation = fmt.Errorf("moveCount=%d, expected 0", len(moves))
		}
		knownbug.Expect(f, "a replacement that is too small for its records blocks a move", violation)
	})
}
