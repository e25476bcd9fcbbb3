package admin_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestReplaceDiskRightAfterAnAddedServerStarts(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		added := c.AddServers(4, 1)
		c.WaitUntilSettled()
		for _, server := range added {
			c.Stop(server)
			empty := vfs.NewCrashableMem()
			require.NoError(t, empty.MkdirAll(testnode.DiskPath(0), 0o700))
			c.SetFS(server, empty)
			c.Restart(server)
			// The request leaves as soon as the connection exists, before the server can have fetched the layout.
			for !c.Nodes[0].Transport.PeerStats()[server].Connected || !c.Nodes[server].Transport.PeerStats()[0].Connected {
				time.Sleep(10 * time.Microsecond)
			}
			_, err := c.Nodes[0].Admin.ReplaceDisk(t.Context(), admin.DiskRequest{Server: c.Config.Servers[server].Name, Path: testnode.DiskPath(0)})
			require.NoError(t, err)
			c.WaitUntilHealthy()
		}
	})
}

func TestDeclarationsBeyondParityCauseNoStaleRead(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 5, ParityCount: 2})
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
		c.WaitUntilHealthy()
		c.Stop(3)
		c.Stop(4)
		putObject(t, c, "acknowledged", 10)
		for server := range 3 {
			c.Stop(server)
		}
		c.Restart(3)
		c.Restart(4)
		time.Sleep(5 * time.Second)
		for _, name := range []string{"server0", "server1"} {
			_, err := c.Nodes[3].Admin.DeclareLost(t.Context(), admin.DiskRequest{Server: name, Path: testnode.DiskPath(0)})
			require.NoError(t, err)
		}
		empty := vfs.NewCrashableMem()
		require.NoError(t, empty.MkdirAll(testnode.DiskPath(0), 0o700))
		c.SetFS(2, empty)
		c.Restart(2)
		_, err := c.Nodes[3].Admin.ReplaceDisk(t.Context(), admin.DiskRequest{Server: "server2", Path: testnode.DiskPath(0)})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)

		_, err = c.Nodes[3].Objects.StatObject(t.Context(), bucket, "acknowledged")
		require.Error(t, err)
		require.NotErrorIs(t, err, s3error.ErrNoSuchKey)
	})
}
