package healing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

func TestStateIsNotHealthyBeforeASlowInspectionFindsAMissingShard(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		const partCount = 5 // The layout of fewer parts fits in the index.
		upload := f.uploadParts("key", partCount)
		f.cluster.WaitUntilHealthy()
		for _, info := range f.listExtents(damagedServer) {
			require.NoError(f, f.getStore(damagedServer).RemoveExtents(info.ID))
		}
		f.completeUpload(upload)
		// The inspection of a multipart object reads its layout from the logs.
		for _, fs := range f.faults {
			f.Cleanup(fs.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "/log/", Delay: 3 * time.Second}))
		}

		state := f.cluster.GetStatus().State
		require.Empty(f, f.listExtents(damagedServer))
		require.Equal(f, health.Healing, state)
		f.cluster.WaitUntilHealthy()
		require.NotEmpty(f, f.listExtents(damagedServer))
	})
}
