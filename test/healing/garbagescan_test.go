package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// The garbage finder skips the layout of an object whose shards are as many as its parts.
func TestUnselectedPartOfACompletedUploadIsCollected(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		upload := f.uploadParts("key", 1)
		_, err := f.cluster.Nodes[0].Uploads.PutPart(f.Context(), upload.UploadRef, 2, newBody(f.generateData(object.MaxInlineBytes+1)))
		require.NoError(f, err)
		f.completeUpload(upload)
		require.True(f, f.hasExtentCount(2))
		f.waitUntil(2*time.Minute, "the unselected part is collected", func() bool { return f.hasExtentCount(1) })
		f.requireFullRedundancy()
	})
}

// A narrow extent has placeholders on some disks, whose scans find it too.
func TestExtentWithPlaceholdersHasOneCollector(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		const extentCount = 32
		for index := range extentCount {
			key := fmt.Sprint("key", index)
			f.putObject(key, loggedExtentSize)
			f.deleteObject(key)
		}
		time.Sleep(8 * time.Second) // The first scan has ended, and no candidate is due yet.
		require.EqualValues(f, extentCount, f.sumSpaceStatus().PendingExtents)
		f.waitForExtentCount(time.Minute, 0)
	})
}

// A lock round for each overwrite would take 80 s at this round trip and duty cycle.
func TestGarbageOfAHotKeyIsCollectedInBatches(t *testing.T) {
	const overwriteCount, linkDelay = 200, 10 * time.Millisecond
	runSimulation(t, testnode.Options{Heal: heal.Settings{GarbageGrace: time.Second}}, func(f *fixture) {
		for _, node := range f.cluster.Nodes {
			require.NoError(f, node.Pacer.SetLimits(pace.Limits{MinDutyCycle: 0.1, MaxDutyCycle: 0.1}))
		}
		for range overwriteCount {
			f.putObject("key", loggedExtentSize)
		}
		f.cluster.Network.SetDefaultLink(memnet.Link{Delay: linkDelay})
		f.waitForExtentCount(30*time.Second, 1)
		f.requireFullRedundancy()
	})
}
