package rebalance_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
)

func TestRetirementWaitsForAnUploadWithoutACommittedShard(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		added := f.AddServers(serverCount, 1)
		f.WaitUntilSettled()
		gateway, dataID := f.Nodes[added[0]], extent.NewDataID()
		parent := []byte(gateway.Objects.LocateObject(bucket, "key").Name)
		content := testbytes.Generate(1, extentSize)
		reader, writer := io.Pipe()
		var upload errgroup.Group
		upload.Go(func() error {
			defer gateway.Extents.Protect(0, dataID)()
			_, err := gateway.Extents.Write(f.ctx, extentclient.WriteRequest{DataID: dataID, Parent: parent, Body: reader, Size: extentSize})
			return err
		})
		_, err := writer.Write(content[:1])
		require.NoError(f, err)
		require.NoError(f, f.RemoveServers(0, 1, 2, 3))
		time.Sleep(collectionTime)

		_, err = writer.Write(content[1:])
		writer.CloseWithError(err)
		require.NoError(f, upload.Wait())
		f.WaitUntilSettled()
	})
}

func TestUploadsDelayARetirementOnlyWhileTheirGatewayRuns(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		f.AddServers(serverCount, 1)
		f.WaitUntilSettled()
		requireUploads := func(expected bool) {
			time.Sleep(10 * time.Second)
			hasUploads, err := f.Nodes[0].Extents.HasUploads(f.ctx, 0)
			require.NoError(f, err)
			require.Equal(f, expected, hasUploads)
		}
		releaseFirst := f.Nodes[3].Extents.Protect(0, extent.NewDataID())
		defer f.Nodes[3].Extents.Protect(0, extent.NewDataID())()
		require.NoError(f, f.RemoveServers(0, 1, 2, 3))
		requireUploads(true)
		releaseFirst()
		time.Sleep(collectionTime)
		requireUploads(true)
		require.False(f, f.Nodes[0].Layout.Current().Sets[0].IsDrained)

		f.Crash(3)
		time.Sleep(time.Minute)
		require.NotEqual(f, topology.Retiring, f.Nodes[serverCount].Layout.Current().Sets[0].State)
	})
}
