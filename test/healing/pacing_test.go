package healing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// The fixture's requests bypass HTTP, so only the disks' reports reach the pacer.
func TestDutyCycleFollowsDiskLatencyOfClientsOnly(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		pacer := f.cluster.Nodes[damagedServer].Pacer
		floor := pace.DefaultLimits().MinDutyCycle
		slowServers := []int{0, 1, 2}
		for _, index := range slowServers {
			f.faults[index].Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: 60 * time.Millisecond}) // 5 ms above the target
		}
		time.Sleep(5 * time.Second)
		for range 10 {
			for _, index := range slowServers {
				require.NoError(f, f.getStore(index).SetState("background", []byte("commit")))
			}
			time.Sleep(time.Second)
			assert.EqualValues(f, 1, pacer.DutyCycle(0), "slow commits without clients")
		}

		defer f.startSteadyLoad()()
		time.Sleep(10 * time.Second)
		assert.InDelta(f, floor, pacer.DutyCycle(0), 1e-9, "slow commits of clients on other servers")

		for _, index := range []int{6, 7} {
			f.cluster.Stop(index)
			require.NoError(f, f.cluster.Nodes[damagedServer].Replicas.DeclareLost(f.Context(), 0, index))
		}
		time.Sleep(10 * time.Second)
		assert.InDelta(f, 2*floor, pacer.DutyCycle(0), 1e-9, "two lost disks")
	})
}
