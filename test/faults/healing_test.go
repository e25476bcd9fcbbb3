//go:build !race

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/virtualtime"
)

func TestRebuildWithReadErrorsEndsOnlyAtFullRedundancy(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := startVirtualFixture(t)
		time.Sleep(time.Minute) // The shards leave the write buffers.
		var clearFunctions []func()
		for _, source := range f.listPeers()[1:] {
			for _, pattern := range []string{".log", "/extents/"} {
				fault := faultfs.NewIOError(hookfs.Read)
				fault.PathContains = pattern
				clearFunctions = append(clearFunctions, f.disks[source].Inject(fault))
			}
		}
		f.ReplaceDisk(laggingServer, 0)
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			require.NotEqual(t, health.Healthy, f.GetStatus().State)
		}
		for _, clearFault := range clearFunctions {
			clearFault()
		}
		f.WaitUntilHealthy()
		for _, key := range f.recorder.ListKeys() {
			location, err := f.Nodes[0].Admin.LocateObject(t.Context(), admin.LocateRequest{Bucket: bucket, Key: key, Verify: true})
			require.NoError(t, err)
			assert.NoError(t, checkRedundancy(location))
		}
		require.NoError(t, f.recorder.ReadBack(newRecoveryContext(t)))
		assert.NoError(t, f.recorder.Check())
	})
}
