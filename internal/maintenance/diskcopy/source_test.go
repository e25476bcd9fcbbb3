package diskcopy_test

import (
	"bytes"
	"io"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestSuspendedDisksReturnToServiceWithoutTheTarget(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		node := c.Nodes[0]
		source := &diskcopy.Source{FS: c.FS(0), Disks: node.Disks, LayoutRecord: node.LayoutRecord, Pacer: node.Pacer}
		suspension, err := source.Suspend(t.Context(), diskcopy.SuspendRequest{Disks: []int{0}})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		_, err = source.ListFiles(0)
		require.NoError(t, err)
		time.Sleep(50 * time.Second)
		require.Equal(t, health.Degraded, c.GetStatus().State, "a request extends the suspension")

		time.Sleep(10 * time.Second)
		c.WaitUntilHealthy()
		require.Zero(t, c.GetStatus().Servers[0].Disks[0].FailureCount)
		request := diskcopy.ResumeRequest{Token: suspension.Token, Replacements: []topology.DiskReplacement{suspension.Disks[0].DiskReplacement}}
		require.ErrorContains(t, source.Resume(t.Context(), request), "returned to service", "the files may have changed")
	})
}

func TestFileIsSentWithoutItsBadSectorUnlessTheDiskIsUnreadable(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const name, sectorSize = "extents/0/0000000000000000.container", pagecache.BlockSize
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		node, path := c.Nodes[0], testnode.DiskPath(0)+"/"+name
		content := testbytes.Generate(1, 3*sectorSize+5)
		testdisk.WriteTestFile(t, c.FS(0), path, bytes.Clone(content)) // With the race detector, MemFS modifies its argument.
		sectors := &faultfs.BadSectors{}
		sectors.Add(path, sectorSize)
		fs := faultfs.NewWithBadSectors(c.FS(0), sectors)
		source := &diskcopy.Source{FS: fs, Disks: node.Disks, Pacer: node.Pacer, Logger: slog.New(slog.DiscardHandler)}

		var sent bytes.Buffer
		require.NoError(t, source.SendFile(t.Context(), 0, name, &sent))
		copy(content[sectorSize:], bytes.Repeat([]byte{0xff}, sectorSize))
		require.True(t, bytes.Equal(content, sent.Bytes()))
		fs.Inject(faultfs.Fault{Operations: hookfs.Read, Err: syscall.EIO, SkipCount: 1})
		require.ErrorContains(t, source.SendFile(t.Context(), 0, name, io.Discard), "no file in")
	})
}

func TestErrorOfACopyTakesOnlyADeadDriveOffline(t *testing.T) {
	const name = "extents/0/0000000000000000.container"
	failReads := func(path string) faultfs.Fault {
		return faultfs.Fault{Operations: hookfs.Read, PathContains: path, Err: syscall.EIO}
	}
	failOpen := faultfs.Fault{PathContains: name, OpensDescriptor: true, Err: syscall.EIO}
	for description, test := range map[string]struct {
		faults []faultfs.Fault
		isDead bool
	}{
		"one inode":                {faults: []faultfs.Fault{failOpen}},
		"one inode and all blocks": {faults: []faultfs.Fault{failOpen, failReads("")}, isDead: true},
		"all but the identity":     {faults: []faultfs.Fault{failReads(name), failReads("/index/"), failReads("/log/")}, isDead: true},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			var fs *faultfs.FS
			c := testnode.Start(t, testnode.Options{ServerCount: 4, Configure: func(options *server.NodeOptions) {
				if options.Self == 0 {
					fs = faultfs.New(options.Store.FS)
					options.Store.FS = fs
				}
			}})
			time.Sleep(time.Minute) // The periodic sweep ends, or pauses for days.
			node := c.Nodes[0]
			testdisk.WriteTestFile(t, c.FS(0), testnode.DiskPath(0)+"/"+name, []byte("content"))
			source := &diskcopy.Source{FS: fs, Disks: node.Disks, Pacer: node.Pacer}
			store := node.Disks.ListDisks()[0].Store
			for _, fault := range test.faults {
				defer fs.Inject(fault)()
			}
			require.ErrorIs(t, source.SendFile(t.Context(), 0, name, io.Discard), syscall.EIO, description)
			require.Equal(t, test.isDead, store.Err() != nil, description)
		})
	}
}
