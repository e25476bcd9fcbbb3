package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
)

// putObjectOnAllDisks stores an object that has a shard on every disk, and waits for the first sweeps to end.
func (f *fixture) putObjectOnAllDisks(key string) {
	f.putObject(key, 2*fileExtentSize)
	time.Sleep(5 * time.Second)
}

func TestDamageThatLocateFindsBlocksAStopUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	for name, damage := range listDamages() {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{}, func(f *fixture) {
				f.putObjectOnAllDisks("key")
				for _, index := range []int{2, 3} {
					damage(f, index, f.listFiles(index, "extents"))
				}
				require.Len(f, f.listDamagedShards(), 2)
				status := f.cluster.Nodes[0].Admin.GetStatus(f.Context())
				require.NotEqual(f, health.Healthy, status.State)
				require.False(f, status.CheckStop([]string{"server5"}).Safe)
				f.requireFullRedundancy()
			})
		})
	}
}

func TestAbsentShardThatLocateFindsIsRepaired(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObjectOnAllDisks("key")
		require.NoError(f, f.getStore(damagedServer).RemoveExtents(f.readLayout("key")[0].ID))
		_, err := f.cluster.Nodes[0].Admin.LocateObject(f.Context(), admin.LocateRequest{Bucket: bucket, Key: "key"})
		require.NoError(f, err)
		f.requireFullRedundancy()
	})
}

func TestReportOfCorruptShardSurvivesRestart(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObjectOnAllDisks("key")
		f.corruptFiles(damagedServer, f.listFiles(damagedServer, "extents"))
		require.Len(f, f.listDamagedShards(), 1)
		f.cluster.Restart(damagedServer)
		f.requireFullRedundancy()
	})
}

func TestCorruptShardIsRepairedAlthoughTheQueueIsFull(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObjectOnAllDisks("key")
		f.corruptFiles(damagedServer, f.listFiles(damagedServer, "extents"))
		queue := f.cluster.Nodes[damagedServer].Replicas.RepairQueue(0)
		for index := range repairqueue.Capacity {
			queue.Report(repairqueue.Item{Kind: repairqueue.CorruptShard, Key: fmt.Sprintf("%016d", index)})
		}
		require.Len(f, f.listDamagedShards(), 1)
		f.requireFullRedundancy()
	})
}
