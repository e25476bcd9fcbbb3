package healing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/testnode"
)

func TestDutyCycleFollowsTheStateOfTheSet(t *testing.T) {
	runSimulation(t, testnode.Options{Configure: testnode.UseHardDiskMedia}, func(f *fixture) {
		pacer := f.cluster.Nodes[damagedServer].Pacer
		floor := pace.DefaultLimits().MinDutyCycle
		time.Sleep(5 * time.Second)
		assert.EqualValues(f, 1, pacer.DutyCycle(0), "no clients")

		go func() {
			// The fixture's requests bypass HTTP, where the pacer observes them.
			for clock.Sleep(f.Context(), 50*time.Millisecond) {
				pacer.ObserveClientLatency(time.Millisecond)
			}
		}()
		time.Sleep(10 * time.Second)
		assert.InDelta(f, floor, pacer.DutyCycle(0), 1e-9, "clients")
		assert.EqualValues(f, pace.MaxBatchBytes, pacer.SelectBatchBytes(0), "hard disks")

		for _, index := range []int{6, 7} {
			f.cluster.Stop(index)
			require.NoError(f, f.cluster.Nodes[damagedServer].Replicas.DeclareLost(f.Context(), 0, index))
		}
		time.Sleep(10 * time.Second)
		assert.InDelta(f, 2*floor, pacer.DutyCycle(0), 1e-9, "two lost disks")
	})
}
