package admin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestRetirementReportsProgressAndTraffic(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		observer := c.AddServers(4, 1)[0]
		c.WaitUntilSettled()
		require.NoError(t, c.RemoveServers(0, 1, 2, 3))
		layout := c.GetStatus().Layout
		require.NotNil(t, layout.Progress)
		assert.InDelta(t, 1-float64(layout.RemainingSlots)/(topology.SlotCount/2), *layout.Progress, 0.001)
		c.WaitForStatus(func(status *health.ClusterStatus) bool {
			return assert.ObjectsAreEqual(new(1.0), status.Layout.Progress)
		})
		c.WaitUntilSettled()
		assert.Nil(t, c.GetStatus().Layout.Progress)

		c.Nodes[0].Traffic.RecordRequest("GetObject", http.StatusOK, time.Millisecond, false)
		time.Sleep(11 * time.Second)
		var readCount int
		for _, point := range c.Nodes[observer].Admin.GetTraffic(t.Context(), 0).Points {
			readCount += int(point.Reads)
		}
		assert.Equal(t, 1, readCount, "the request to a retired server")
		c.Stop(0)
		time.Sleep(time.Second)
		assert.Zero(t, c.Nodes[observer].Admin.GetTraffic(t.Context(), 0).MissingServerCount)
	})
}

func TestAdditionIsCanceledAtOnceBesideAPartlyStartedGroup(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		c.Restart(c.AddStoppedServers(4, 1)[0])
		canceledIDs := c.AddStoppedServers(4, 1)
		time.Sleep(5 * time.Second)

		startTime := time.Now()
		require.NoError(t, c.RemoveServers(canceledIDs...))
		assert.Less(t, time.Since(startTime), 10*time.Second)
		assert.Len(t, c.GetStatus().Layout.JoiningServers, 4)
	})
}

func TestAdditionIsCanceledAtOnceDuringARetirement(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		retiringIDs := c.AddServers(4, 1)
		c.WaitUntilSettled()
		// The retirement cannot end while this disk is lost.
		c.Stop(3)
		time.Sleep(10 * time.Second)
		_, err := c.Nodes[0].Admin.DeclareLost(t.Context(), admin.DiskRequest{Server: "server3", Path: testnode.DiskPath(0)})
		require.NoError(t, err)
		require.NoError(t, c.RemoveServers(retiringIDs...))
		c.Restart(c.AddStoppedServers(4, 1)[0])
		canceledIDs := c.AddStoppedServers(4, 1)
		time.Sleep(5 * time.Second)
		require.True(t, c.Nodes[0].Layout.Current().HasSets(topology.Retiring))

		startTime := time.Now()
		require.NoError(t, c.RemoveServers(canceledIDs...))
		assert.Less(t, time.Since(startTime), 10*time.Second)
	})
}
