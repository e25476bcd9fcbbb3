package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

func TestRebuildWithReadErrorsEndsOnlyAtFullRedundancy(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("file", 2<<20)
		for index := range 64 {
			f.putObject(fmt.Sprint("index/", index), 4<<10)
		}
		time.Sleep(time.Minute) // The shards leave the write buffers.
		var clearFunctions []func()
		for source := 2; source < len(f.cluster.Nodes); source++ {
			for _, pattern := range []string{".log", "/extents/"} {
				fault := faultfs.NewIOError(hookfs.Read)
				fault.PathContains = pattern
				clearFunctions = append(clearFunctions, f.faults[source].Inject(fault))
			}
		}
		f.cluster.ReplaceDisk(0, 0)
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			require.NotEqual(f, health.Healthy, f.cluster.GetStatus().State)
		}
		for _, clearFault := range clearFunctions {
			clearFault()
		}
		f.requireFullRedundancy()
	})
}
