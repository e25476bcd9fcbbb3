package server_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterhealth "skerry/internal/cluster/health"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestRebootedServerTakesNoLoadUntilItsIndexIsInMemory(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const rebooted, indexSize, valueSize = 1, 11 << 20, 32 << 10
		var hasSlowReads atomic.Bool
		c := testnode.Start(t, testnode.Options{ServerCount: 4, HasHardDisks: true, Configure: func(options *server.NodeOptions) {
			options.Store.FS = hookfs.Wrap(options.Store.FS, func(call hookfs.Call) (int, error) {
				isIndexRead := options.Self == rebooted && call.Operation == hookfs.Read && strings.HasSuffix(call.Path, ".sst")
				if isIndexRead && hasSlowReads.Load() && pagecache.NeedsDeviceRead(call.File, call.Offset, 1) {
					time.Sleep(4 * time.Second) // This index then takes as long as a large one.
				}
				return call.Run()
			})
		}})
		store := c.Nodes[rebooted].Replicas.Store(0)
		for index := range indexSize / valueSize {
			require.NoError(t, store.SetRetainedState(fmt.Sprint("name", index), testbytes.Generate(index, valueSize)))
		}
		require.NoError(t, store.Checkpoint())
		time.Sleep(10 * time.Second)
		c.PowerOff(rebooted)
		hasSlowReads.Store(true)
		c.Restart(rebooted)

		time.Sleep(17 * time.Second)
		require.Error(t, c.Nodes[rebooted].Admin.CheckReadiness())
		require.Less(t, c.Nodes[0].Transport.Health().SlowStartShare(rebooted), clusterhealth.FullShare)
		status := c.Nodes[0].Admin.GetStatus(t.Context())
		require.NotEqual(t, health.Healthy, status.State)
		require.Contains(t, status.Servers[rebooted].Disks[0].Cause, "reading its index into memory")
		require.False(t, status.CheckStop([]string{"server2"}).Safe)

		time.Sleep(25 * time.Second)
		require.NoError(t, c.Nodes[rebooted].Admin.CheckReadiness())
		require.Equal(t, clusterhealth.FullShare, c.Nodes[0].Transport.Health().SlowStartShare(rebooted))
		require.Equal(t, health.Healthy, c.Nodes[0].Admin.GetStatus(t.Context()).State)
	})
}
