package healing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// The supervisor of a disk accepts a replacement only after it has detached the disk.
func TestDiskIsDetachedWhileItsHealingHangs(t *testing.T) {
	for name, startHang := range map[string]func(*fixture) (resume func()){
		"sweep": func(f *fixture) func() {
			resume := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "extents", Hang: true})
			_, err := f.cluster.Nodes[damagedServer].Healer.StartSweep(heal.SweepRequest{})
			require.NoError(f, err)
			return resume
		},
		"rebuild": func(f *fixture) func() {
			resume := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Write, PathContains: "extents", Hang: true})
			f.cluster.ReplaceDisk(damagedServer, 0)
			return resume
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
				f.putObject("sample.bam", fileExtentSize)
				resume := startHang(f)
				time.Sleep(time.Minute)
				ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
				defer cancel()
				_, err := f.cluster.Nodes[damagedServer].Disks.Replace(ctx, testnode.DiskPath(0))
				resume()
				// An in-memory filesystem has no mounts, so the supervisor finds the hung directory at the path.
				require.ErrorContains(f, err, "stays locked by an unfinished call")
				f.requireFullRedundancy()
			})
		})
	}
}
